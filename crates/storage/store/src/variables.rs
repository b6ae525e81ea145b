//! Checks the `AWS_*` variables that `object_store` would ignore, or could make no request from.
//!
//! An ignored variable would send requests to another place, or under another identity, than the
//! operator asked for. So each one that has such a meaning either works or is refused.

use std::collections::BTreeMap;
use std::fs;

use http::HeaderValue;
use reqwest::Certificate;
use tidewell_net::settings::{is_http_url, variable_value};

/// These select settings in the shared files of the AWS tools.
const PROFILE_VARIABLES: [&str; 4] =
    ["AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"];
/// The variables that can name the endpoint. The first that is set counts.
pub const ENDPOINT_VARIABLES: [&str; 3] =
    ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
/// A credential service, and the file with the token for it. Given only one of a pair, the library
/// would go on to the instance's role.
const SERVICES_AND_TOKENS: [(&str, &str); 2] = [
    ("AWS_ROLE_ARN", "AWS_WEB_IDENTITY_TOKEN_FILE"),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
];

/// The store's address or settings are wrong.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The URL has another form.
    #[error("the store must be s3://BUCKET or s3://BUCKET/PREFIX, not {0}")]
    Url(String),
    /// The `AWS_*` variables do not make sense.
    #[error("check the AWS_* variables: {0}")]
    Settings(#[from] object_store::Error),
    /// This variable cannot be obeyed, for this reason.
    #[error("cannot use {0}: {1}")]
    Variable(&'static str, String),
}

/// In the virtual-hosted style, requests go to whichever bucket the endpoint names. So this fails if
/// `style` turns that style on, and `endpoint` does not name `bucket`.
pub(crate) fn check_virtual_host(
    style: &str,
    endpoint: &str,
    bucket: &str,
) -> Result<(), OpenError> {
    // These are the spellings that `object_store` takes for true.
    let is_on = ["1", "true", "on", "yes", "y"].iter().any(|it| style.eq_ignore_ascii_case(it));
    let names_bucket = |url: reqwest::Url| match url.path().trim_matches('/') {
        "" => url.domain().is_some_and(|host| {
            // A bucket's name may have dots, so only a host like those of S3 shows where it ends.
            match host.rfind(".s3.").max(host.rfind(".s3-")) {
                Some(end) => host[..end] == *bucket,
                None => host == bucket || host.starts_with(&format!("{bucket}.")),
            }
        }),
        path => path.rsplit('/').next() == Some(bucket),
    };
    if !is_on || endpoint.parse().is_ok_and(names_bucket) {
        return Ok(());
    }
    let why = format!(
        "the endpoint then stands for one bucket, and it does not name {bucket}; unset the \
         variable, or give that bucket's endpoint, for a backup in the TIDEWELL_BACKUP_AWS_* variables"
    );
    Err(OpenError::Variable("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", why))
}

/// The variables whose names begin with `AWS_`, and that have a value.
pub(crate) struct Variables(pub(super) BTreeMap<String, String>);

impl Variables {
    pub(crate) fn checked(
        all: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Variables, OpenError> {
        let own = all.into_iter().filter(|(name, _)| name.starts_with("AWS_"));
        let set = own.filter_map(|(name, text)| Some((name, variable_value(&text)?.into())));
        let variables = Variables(set.collect());
        variables.check_words()?;
        variables
            .check_urls(ENDPOINT_VARIABLES.into_iter().find(|it| variables.get(it).is_some()))?;
        variables.check_profile()?;
        variables.check_fips()?;
        if !variables.has_keys() {
            variables.check_credential_services()?;
        }
        Ok(variables)
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn has_any(&self, names: &[&str]) -> bool {
        names.iter().any(|name| self.get(name).is_some())
    }

    /// Whether the keys are fixed, so that no credential service is asked.
    pub(crate) fn has_keys(&self) -> bool {
        self.0.contains_key("AWS_ACCESS_KEY_ID")
    }

    fn has_endpoint(&self) -> bool {
        self.has_any(&ENDPOINT_VARIABLES)
    }

    /// These become part of a header or a URL. No value is quoted, since some are secrets.
    fn check_words(&self) -> Result<(), OpenError> {
        let names = [
            "AWS_ACCESS_KEY_ID",
            "AWS_SESSION_TOKEN",
            "AWS_REGION",
            "AWS_DEFAULT_REGION",
            "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
        ];
        let is_word =
            |text: &str| text.bytes().all(|it| it.is_ascii_graphic() && !b"\"'".contains(&it));
        match names.into_iter().find(|name| !self.get(name).is_none_or(is_word)) {
            Some(name) => {
                let why = "it has a space, a quote or a character that is not printable ASCII";
                Err(OpenError::Variable(name, why.into()))
            }
            None => Ok(()),
        }
    }

    fn check_urls(&self, names: impl IntoIterator<Item = &'static str>) -> Result<(), OpenError> {
        match names.into_iter().find(|name| !self.get(name).is_none_or(is_http_url)) {
            Some(name) => {
                let why = "it must be like https://HOST or http://HOST:PORT, without quotes";
                Err(OpenError::Variable(name, why.into()))
            }
            None => Ok(()),
        }
    }

    /// A profile is harmless if other variables override all that it could say, as they do in the
    /// processes of `tidewell up`.
    fn check_profile(&self) -> Result<(), OpenError> {
        let has_region = self.has_any(&["AWS_REGION", "AWS_DEFAULT_REGION"]);
        let is_overridden = self.has_keys() && self.has_endpoint() && has_region;
        match PROFILE_VARIABLES.into_iter().find(|name| self.get(name).is_some()) {
            Some(name) if !is_overridden => {
                let advice = "Tidewell reads no AWS profiles; unset it, set AWS_REGION, and use a \
                              role or the keys that `aws configure export-credentials --format \
                              env` prints";
                Err(OpenError::Variable(name, advice.into()))
            }
            _ => Ok(()),
        }
    }

    fn check_fips(&self) -> Result<(), OpenError> {
        let name = "AWS_USE_FIPS_ENDPOINT";
        let is_wanted = self.get(name).is_some_and(|value| value.eq_ignore_ascii_case("true"));
        if is_wanted && !self.has_endpoint() {
            return Err(OpenError::Variable(name, "name the endpoint in AWS_ENDPOINT_URL".into()));
        }
        Ok(())
    }

    fn check_credential_services(&self) -> Result<(), OpenError> {
        self.check_urls([
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            "AWS_ENDPOINT_URL_STS",
            "AWS_METADATA_ENDPOINT",
        ])?;
        let needs = |name, other| Err(OpenError::Variable(name, format!("it needs {other} too")));
        for (service, token_file) in SERVICES_AND_TOKENS {
            match (self.get(service), self.read(token_file)?) {
                (Some(_), None) => return needs(service, token_file),
                (None, Some(_)) => return needs(token_file, service),
                _ => {}
            }
        }
        self.check_pod_token()
    }

    /// A pod's token is sent as a header, just as its file has it. The other services take precedence.
    fn check_pod_token(&self) -> Result<(), OpenError> {
        let name = "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE";
        let is_used = !self.has_any(&["AWS_ROLE_ARN", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"]);
        if is_used && self.read(name)?.is_some_and(|it| HeaderValue::from_bytes(&it).is_err()) {
            let why =
                "its file has a newline or another control character; write it with `printf %s`";
            return Err(OpenError::Variable(name, why.into()));
        }
        Ok(())
    }

    /// The authorities in `AWS_CA_BUNDLE`. As in the AWS tools, they replace the machine's own.
    pub(crate) fn authorities(&self) -> Result<Vec<Certificate>, OpenError> {
        let name = "AWS_CA_BUNDLE";
        let Some(pem) = self.read(name)? else { return Ok(Vec::new()) };
        let authorities = Certificate::from_pem_bundle(&pem).ok().filter(|all| !all.is_empty());
        authorities.ok_or_else(|| OpenError::Variable(name, "it holds no PEM certificates".into()))
    }

    /// The contents of the file that a variable names, if it is set.
    fn read(&self, name: &'static str) -> Result<Option<Vec<u8>>, OpenError> {
        // The path is not quoted, since a token may have been put in its place by mistake.
        let contents = self.get(name).map(fs::read).transpose();
        contents.map_err(|why| OpenError::Variable(name, format!("cannot read its file: {why}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checked(all: &[(&str, &str)]) -> Result<Variables, OpenError> {
        Variables::checked(all.iter().map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn an_empty_variable_is_unset_and_a_lines_end_is_no_part_of_a_value() {
        let all =
            [("AWS_ACCESS_KEY_ID", ""), ("AWS_SESSION_TOKEN", "\r"), ("AWS_REGION", "eu\r\n")];
        assert_eq!(checked(&all).unwrap().0, [("AWS_REGION".into(), "eu".into())].into());
    }

    #[test]
    fn a_variable_from_which_no_request_can_be_made_is_refused_by_name() {
        for (name, value) in [
            ("AWS_ENDPOINT_URL", "127.0.0.1:9000"),
            ("AWS_ENDPOINT_URL_S3", "\"http://127.0.0.1:9000\""),
            ("AWS_METADATA_ENDPOINT", "127.0.0.1"),
            ("AWS_REGION", "eu-west-1 # Ireland"),
            ("AWS_SESSION_TOKEN", "two\nlines"),
        ] {
            let refusal = checked(&[(name, value)]).err();
            assert!(matches!(refusal, Some(OpenError::Variable(it, _)) if it == name), "{name}");
        }
        checked(&[("AWS_ENDPOINT", "unused"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:1")]).unwrap();
    }
}
