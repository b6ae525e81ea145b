# All versions called themselves 0.1.0

## Who found it

An independent test of the packages, by a model.

## How it showed

`node list` and the packages showed 0.1.0 for versions with different formats and protocols, so an operator
could not check an upgrade.

## The cause

Nothing required the number to change.

## The fix

This version is 0.2.0. A change of format already needs a fixture of the last version, and a test now demands
a number that no fixture has.

## The test

`cli/upgrade::no_version_that_wrote_a_fixture_has_this_versions_number`.

## What it cost

Nothing. The earlier versions still cannot be told apart from each other.
