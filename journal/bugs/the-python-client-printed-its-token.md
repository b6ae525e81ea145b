# The Python client printed a token that ended in a newline

An independent test of TLS and tokens, by a model, found this.

Given the whole output of `tidewell token issue`, the client failed with a `ValueError` that quoted
the valid token.

**Cause.** The token went into a header as it was, and `http.client` quotes a header that it rejects.

**Fix.** Setting the token, at the start or to renew it, strips white space. That alone would still
print a file of two tokens, so a token with any character outside printable ASCII is refused by a
message that does not quote it.

**Test.** `a_token_may_end_in_a_newline_and_no_error_quotes_it`.

**Cost.** None.
