# The extension overwrites an authorizer's context

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

A virtual table loaded the extension in `xConnect`, and was first used through a view. The program's
authorizer was then called with the extension's context. This began with `48599e46`.

## The cause

SQLite clears `xAuth` while it resolves a view, and restores only that field. `install` meanwhile
finds the place vacant. This comes from reading.

## The fix

None has been tried yet. The place should count as vacant only if its context is null too.

## The test

`authorizer_gets_another_context.py`, expected to fail.

## What it cost

Nothing yet.
