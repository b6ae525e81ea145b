# `TIDEWELL_TOKEN` beat `--token-file`

An independent test of TLS and tokens, by a model, found this.

With an `admin` token in the variable, `tenant delete shop --token-file reader.token` deleted the
tenant. Once the variable's token had expired, a command with a valid `--token-file` failed.

**Cause.** The parser filled each flag from its own variable, and `Access::credentials` then preferred
the token to the file, wherever either had come from.

**Fix.** The two variables count only if neither flag is given. Between the flags, and between the
variables, the token still wins over the file.

**Test.** `a_token_flag_wins_over_both_variables`.

**Cost.** A script that sets the variable and passes the flag now uses the file.
