# An appended public key was silently skipped

## Who found it

An independent test of tokens and limits, by a model.

## How it showed

A key was appended to a `token.pub` that lacked its last newline, or one of the files had a byte
order mark. The process started without a warning, and refused one key's tokens.

## The cause

The parser of PEM passes over a `BEGIN` that does not start its line. Authorities were read in the
same way.

## The fix

`read_pem` removes the marks, and separates an `END` from the `BEGIN` that follows it. It refuses a
file that has any other `BEGIN` inside a line, unless that line is a comment.

## The test

`an_appended_key_is_trusted_or_its_file_is_refused` (`tidewell-auth`, `keys`).

## What it cost

A file with an indented section is now refused, where that section used to be ignored.
