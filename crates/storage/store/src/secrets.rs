//! Removes a request's secrets from the reply to it, before the reply can reach a log or a client.
//!
//! S3 quotes the session token when it refuses one, and a gateway may quote the whole request.

use http::{HeaderValue, Uri};
use object_store::client::HttpRequest;
use reqwest::Url;

const SECRET_HEADERS: [&str; 5] = [
    "authorization",
    "x-amz-security-token",
    "x-amz-s3session-token",
    "x-amz-server-side-encryption-customer-key",
    "x-aws-ec2-metadata-token",
];
const SECRET_PARAMETERS: [&str; 3] =
    ["X-Amz-Security-Token", "X-Amz-Signature", "WebIdentityToken"];
/// A shorter value is a placeholder, and replacing it could spoil the code of an error.
const LEAST_SECRET_BYTES: usize = 8;

/// The parts of one request that may hold secrets. They share the request's bytes.
pub(crate) struct Secrets {
    headers: [Option<HeaderValue>; SECRET_HEADERS.len()],
    uri: Uri,
}

impl Secrets {
    pub(crate) fn of(request: &HttpRequest) -> Secrets {
        let headers = SECRET_HEADERS.map(|name| request.headers().get(name).cloned());
        Secrets { headers, uri: request.uri().clone() }
    }

    pub(crate) fn redact(&self, body: &[u8]) -> String {
        let headers = self.headers.iter().flatten().filter_map(|value| value.to_str().ok());
        let mut secrets: Vec<String> = headers.map(str::to_owned).collect();
        let is_secret = |name: &str| SECRET_PARAMETERS.contains(&name);
        // A parameter may be quoted as it was sent, or decoded.
        let sent = self.uri.query().unwrap_or_default().split('&');
        let sent = sent.filter_map(|pair| pair.split_once('='));
        secrets.extend(sent.filter(|(name, _)| is_secret(name)).map(|(_, value)| value.into()));
        if let Ok(url) = Url::parse(&self.uri.to_string()) {
            let decoded = url.query_pairs().filter(|(name, _)| is_secret(name));
            secrets.extend(decoded.map(|(_, value)| value.into_owned()));
        }
        secrets.retain(|secret| secret.len() >= LEAST_SECRET_BYTES);
        let text = String::from_utf8_lossy(body).into_owned();
        secrets.iter().fold(text, |text, secret| text.replace(secret, "[secret]"))
    }
}
