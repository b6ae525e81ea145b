# The Python client sent its token in the clear

An independent test of TLS and tokens, by a model, found this.

The client had an authority to trust, but its URL began with `http://`. The `admin` token went out
unencrypted, where the command line refuses to send anything.

**Cause.** Each URL's scheme decided whether to use TLS. That was also so for redirects and routes.

**Fix.** The client decides once, as the Rust library does. With an authority or an `https://`
controller, it refuses every plain URL as `invalid`, and speaks the binary protocol only over TLS.

**Test.** `with_an_authority_no_url_or_route_makes_it_speak_in_the_clear`.

**Cost.** A program that names an authority can no longer reach a cluster without TLS.
