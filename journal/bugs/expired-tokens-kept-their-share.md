# Expired tokens kept their caller's share of memory

## Who found it

An independent test of the fixes to the budgets, by a model.

## How it showed

Ten connections each had one lasting token and thousands of brief ones. After those had expired, a
new connection of the same caller was still refused its tokens.

## The cause

Once [tokens were charged](presented-tokens-passed-the-memory-budget.md), it mattered that a
connection forgot expired ones only when it was shown another.

## The fix

A connection whose table is charged sweeps it every 5 s, even while it is idle.

## The test

`an_idle_connection_gives_back_the_memory_of_its_expired_tokens` (`tidewell`, `access`).

## What it cost

A connection with tokens for more than 28 tenants polls a timer in each turn.
