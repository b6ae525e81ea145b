//! Reads variables and addresses as operators give them.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use reqwest::Url;

/// What the text of a variable means. A template leaves a variable empty if it has no value, so that
/// counts as unset. A secret's file or a file from Windows leaves a line's end, which is removed.
pub fn variable_value(text: &str) -> Option<&str> {
    Some(text.trim_end_matches(['\r', '\n'])).filter(|it| !it.trim_ascii().is_empty())
}

/// Passes on an address that a client can connect to.
pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let (host, port) = text.rsplit_once(':').unwrap_or_default();
    let is_sound = port.parse::<NonZeroU16>().is_ok()
        && (is_host_name(host) || text.parse::<SocketAddr>().is_ok());
    is_sound.then(|| text.into()).ok_or("it must be like server-1:7401 or [2001:db8::1]:7401")
}

/// Passes on a URL to which paths can be appended, without any slash at its end.
pub fn base_url(text: &str) -> Result<String, &'static str> {
    let is_sound = is_http_url(text) && !text.contains(['?', '#']);
    is_sound.then(|| text.trim_end_matches('/').into()).ok_or("it must be like http://HOST:PORT")
}

/// Whether a request can be sent to this URL.
pub fn is_http_url(text: &str) -> bool {
    // The parser would skip spaces and slashes, and take quotes or commas for part of a host.
    let rest = text.strip_prefix("http://").or_else(|| text.strip_prefix("https://"));
    rest.is_some_and(|rest| !rest.starts_with('/') && !rest.contains(char::is_whitespace))
        && Url::parse(text)
            .is_ok_and(|url| url.port() != Some(0) && url.domain().is_none_or(is_host_name))
}

fn is_host_name(host: &str) -> bool {
    !host.is_empty() && host.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_can_be_connected_to_is_an_address() {
        for right in ["server-1:7401", "10.0.0.1:1", "[::1]:7401", "my_pod.svc.:80"] {
            assert_eq!(host_and_port(right).as_deref(), Ok(right));
            assert_eq!(base_url(&format!("https://{right}/")), Ok(format!("https://{right}")));
        }
        for wrong in
            ["", ":1", "a:0", "a:65536", "a:1 ", "a b:1", "::1:1", "\"a:1\"", "$HOST:1", "a,b:1"]
        {
            assert!(host_and_port(wrong).is_err(), "{wrong}");
            assert!(base_url(&format!("http://{wrong}")).is_err(), "{wrong}");
        }
        assert!(["a", "a:", "http://a:1"].iter().all(|it| host_and_port(it).is_err()));
        assert!(["a:1", "http:///a", "http://a?b"].iter().all(|it| base_url(it).is_err()));
    }
}
