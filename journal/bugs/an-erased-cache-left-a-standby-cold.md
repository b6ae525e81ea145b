# An erased cache left a standby cold

An independent test of disks and standbys, by a model, found this.

## How it showed

After its `layers` directory was erased, a standby fetched nothing again, and went on reporting the
bytes.

## The cause

Only a read found that a file was gone, and nothing reads a standby's files.

## The fix

Once a minute, a standby opens each of its files by name. It forgets those that are gone, and fetches
them again.

## The test

`a_standby_whose_files_are_erased_fetches_them_again`.

## The cost

Each extent is opened once a minute, in the background.
