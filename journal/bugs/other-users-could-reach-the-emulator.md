# Any local user could read or delete the objects of `up --secure`

## How it showed

As the user `nobody`, with no token, `curl` read a tenant's layer through the emulator's control API, and deleted it.
The files under `store/` were readable too.

## The cause

The emulator has one well-known secret for S3, and none for its control API.

## The fix

`up --secure` starts the emulator with `--only-user`. The emulator then looks up the other end of each connection in the
kernel's socket diagnostics, and closes it unless that socket is open and belongs to the named user. A socket that has
been closed is reported as root's, so it is refused. The emulator's directory gets the mode 0700.

We could have given the emulator a secret. But every script that injects a fault would then need it, and it would cross
loopback in the clear.

## The test

`only_the_named_user_reaches_the_objects_or_the_control_api`, in `emulator/tests/emulator/users.rs`, and
`with_keys_it_keeps_other_users_out_of_the_store`, in `tidewell/tests/cli/up.rs`.

## What it cost

Four system calls for each connection. `up --secure` without `--store` needs a kernel with socket diagnostics. The
emulator still speaks without TLS, on loopback.

## Attempts to break it

An independent review ran the README's examples as a user who is not root, with and without `--secure`, and killed the emulator among
them. All worked. With socket diagnostics denied, `up --secure` ended at once with "cannot tell which user a connection is from".
