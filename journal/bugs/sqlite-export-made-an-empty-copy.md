# The manual's export succeeded with an empty copy

## How it showed

An independent test of applications on SQLite, by a model, found it. With an expired token or no controller,
the recipe exited with 0 and left a database without tables. The import likewise accepted a missing file.

## The cause

If `.open` fails, the `sqlite3` shell goes on in memory, even under `-bail`. It also creates a file that is
missing.

## The fix

The export, the tutorial and the manual's first example attach the tenant. The import opens its file with
`mode=rw`. The migration recipes stop at their first failure.

## The test

`a_recipe_fails_and_makes_no_copy_unless_its_source_opens`, in `crates/tidewell/tests/sqlite/recipes.rs`. It
runs the manual's own text.

## What it cost

Nothing.
