# Repeating a creation needed the store

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. With the store down, `tenant create` of a served tenant timed out.

## The cause

[Since creations name a version](a-late-creation-undid-a-purge.md), the library read the head first.

## The fix

It asks for the version `for_creation`. For a served tenant the controller answers 0 from memory, a version at which no creation can act.

## The test

`repeating_a_creation_does_not_need_the_store`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

One more parameter in the HTTP API.
