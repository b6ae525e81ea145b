//! Which token each HTTP request needs, and whether it needs protection from being garbled. This is
//! the whole policy, for servers and controllers alike.
//!
//! Whatever is not listed needs administration, so a new route is closed until somebody opens it.
//! Paths are matched as they were sent: one with an escape or a `..` in it matches nothing.

use axum::http::Method;

use crate::scope::Scope;

/// What a request must come with.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// The answer tells nothing of any tenant, and changes nothing.
    Nothing,
    /// The tenants are named in the body, so the handler checks each against the token's scope.
    AnyToken,
    Token(Scope),
}

pub(crate) fn need(method: &Method, path: &str) -> Need {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    let segments: Vec<&str> = path.split('/').skip(1).collect();
    Need::Token(match (method, &segments[..]) {
        ("GET", ["" | "healthz" | "readyz" | "openapi.json"] | ["console", _]) => {
            return Need::Nothing;
        }
        ("POST", ["v1", "routes"]) => return Need::AnyToken,
        ("GET", ["metrics"]) => Scope::Metrics,
        (_, ["v1", "tenants", tenant, rest @ ..]) => match (method, tenant.parse(), rest) {
            (
                "GET",
                Ok(tenant),
                []
                | ["route" | "lsn-at" | "commits" | "changed-pages" | "mark-before" | "layers"]
                | ["slow-reads"]
                | ["layers", "deleting"]
                | ["pages", _]
                | ["pages", _, "explain"],
            ) => Scope::Read(tenant),
            ("POST", Ok(tenant), ["log" | "flush" | "lock"]) => Scope::Write(tenant),
            _ => Scope::Admin,
        },
        _ => Scope::Admin,
    })
}

/// Whether a request carries pages or log, or may change anything. Off loopback, such a request needs
/// TLS or CRCs. The others only report, so a browser or a scraper may make them.
pub(crate) fn needs_integrity(method: &Method, path: &str) -> bool {
    let segments: Vec<&str> = path.split('/').skip(1).collect();
    match (method.as_str(), &segments[..]) {
        (_, ["v1", "tenants", _, "pages" | "log", ..]) => true,
        ("GET" | "HEAD", _) | ("POST", ["v1", "routes"]) => false,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_is_new_or_disguised_needs_administration() {
        for path in [
            "/v1/new",
            "/v1/tenants/shop/new",
            "/v1/tenants/sh%6fp",
            "/v1/tenants/shop/pages/../../bank/pages/1",
            "//v1/tenants/shop",
            "/healthz/../v1/status",
            "/console/../v1/status",
            "*",
        ] {
            assert_eq!(need(&Method::GET, path), Need::Token(Scope::Admin), "{path}");
        }
    }
}
