# A `.url` file with one controller on each line was misread

## Who found it

An independent test of clients over TLS, by a model.

## How it showed

The list beside a token's file had two lines. SQLite's open failed with `authorization denied`.

## The cause

`Peers` split only at commas, and took both lines for one URL, so the token was withheld.

## The fix

It splits at newlines too.

## The test

`a_list_may_have_one_url_on_each_line` (`tidewell-protocol`).

## What it cost

Nothing.
