//! What the name of a database says: `file:TENANT?vfs=tidewell&url=…&lsn=…`.

use std::fs;
use std::io::ErrorKind;
use std::path::{self, PathBuf};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use tidewell_auth::Token;
use tidewell_net::settings::variable_value;
use tidewell_protocol::peers::Peers;
use tidewell_types::{Lsn, PAGE_BYTES, TenantName, last_unix_ms};

use crate::failure::Failure;

const DEFAULT_URL: &str = "http://127.0.0.1:7400";
const DEFAULT_TIMEOUT_SECONDS: u32 = 60;
const DEFAULT_CACHE_MB: u16 = 32;

#[derive(Debug)]
pub struct Address {
    pub tenant: TenantName,
    pub url: String,
    pub token: Option<TokenSource>,
    /// The name's `token_file`, unless the environment names the same.
    pub own_token_file: Option<PathBuf>,
    /// The program has said that its SQL may choose a token.
    is_sql_trusted: bool,
    /// The name has a `token_file` that is not meant for its `url`, and so goes without.
    pub is_token_file_withheld: bool,
    /// The authorities that may certify the cluster. `None`: the machine's.
    pub tls_ca: Option<PathBuf>,
    /// `None` follows the newest commit.
    pub past: Option<Past>,
    /// How long one wait for the cluster may take.
    pub timeout: Duration,
    pub cache_pages: usize,
}

/// A token is never part of the name, which programs print freely.
#[derive(Clone, Debug)]
pub enum TokenSource {
    Given(Token),
    File(PathBuf),
}

/// The program may change its directory. Links stay unresolved, since a renewal often swaps one.
fn absolute(token_file: String) -> Result<PathBuf, Failure> {
    let unfit = |why| Failure::BadAddress(format!("the token file {token_file:?}: {why}"));
    path::absolute(&token_file).map_err(unfit)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    Position(Lsn),
    UnixMs(u64),
}

impl Address {
    /// A parameter that is not known is refused: a misspelt `lsn` would open the present to writes.
    pub fn parse(
        name: &str,
        parameters: &[(String, String)],
        environment: impl Fn(&str) -> Option<String>,
        now: SystemTime,
    ) -> Result<Address, Failure> {
        let environment = |name| Some(variable_value(&environment(name)?)?.to_owned());
        let own_url = environment("TIDEWELL_URL").unwrap_or_else(|| DEFAULT_URL.into());
        let (mut url, mut past) = (own_url.clone(), Vec::new());
        let (mut timeout_seconds, mut cache_mb) = (DEFAULT_TIMEOUT_SECONDS, DEFAULT_CACHE_MB);
        let (mut token_file, mut tls_ca) = (None, environment("TIDEWELL_TLS_CA"));
        for (key, value) in parameters {
            let unfit = |what| Failure::BadAddress(format!("the parameter {key} is not {what}"));
            match key.as_str() {
                "url" => url = value.clone(),
                "token_file" => token_file = Some(value.clone()),
                "tls_ca" => tls_ca = Some(value.clone()),
                "lsn" => past.push(Past::Position(Lsn(number(key, value)?))),
                "at" => past.push(Past::UnixMs(last_unix_ms(value, now).ok_or_else(|| {
                    unfit("a time like 10m ago or, with a zone, 2030-01-31T12:00:00Z")
                })?)),
                "timeout" => timeout_seconds = number(key, value)?,
                "cache_mb" => cache_mb = number(key, value)?,
                "vfs" | "mode" => {}
                // SQLite shares by the tenant's name alone, and would mix its past and its present.
                "cache" if value != "private" => return Err(unfit("private")),
                "cache" => {}
                // Some drivers leave their own parameters in the name.
                _ if key.starts_with('_') => {}
                _ => return Err(unfit("known")),
            }
        }
        if past.len() > 1 {
            return Err(Failure::BadAddress("give only one of lsn and at".into()));
        }
        // Any statement can be an `ATTACH` that names a host of its own, and any file.
        let is_meant = match &token_file {
            Some(file) => is_among(&url, &controllers_of(file)?.unwrap_or(own_url)),
            None => is_among(&url, &own_url),
        };
        let is_token_file_withheld = token_file.is_some() && !is_meant;
        let (given, usual_file) =
            (environment("TIDEWELL_TOKEN"), environment("TIDEWELL_TOKEN_FILE"));
        let usual_file = usual_file.filter(|_| given.is_none()).map(absolute).transpose()?;
        let token_file = token_file.map(absolute).transpose()?;
        let own_token_file = token_file.filter(|it| Some(it) != usual_file.as_ref());
        let token = match (own_token_file.clone().or(usual_file), given) {
            _ if !is_meant => None,
            (Some(file), _) => Some(TokenSource::File(file)),
            (_, Some(text)) => Some(TokenSource::Given(text.trim().parse()?)),
            (_, None) => None,
        };
        Ok(Address {
            tenant: name.parse()?,
            url,
            token,
            own_token_file,
            is_sql_trusted: environment("TIDEWELL_TRUSTED_SQL").is_some_and(|it| it == "true"),
            is_token_file_withheld,
            tls_ca: tls_ca.map(PathBuf::from),
            past: past.pop(),
            timeout: Duration::from_secs(timeout_seconds.max(1).into()),
            cache_pages: usize::from(cache_mb.max(1)) * ((1 << 20) / PAGE_BYTES),
        })
    }

    /// Whether a statement may open this name on a connection to `main`, which is `None` for a plain
    /// database. It gets no token but the one with which the program has opened that connection.
    pub fn may_be_attached_to(&self, main: Option<&Address>) -> bool {
        self.token.is_none()
            || self.is_sql_trusted
            || self.own_token_file.as_ref() == main.and_then(|it| it.own_token_file.as_ref())
    }
}

/// Whether a URI asks for our VFS, although SQLite would open a temporary database or one in memory.
pub fn leads_to_no_tenant(uri: &str) -> bool {
    let uri = uri.split_once('#').map_or(uri, |(uri, _)| uri);
    let Some((path, query)) = uri.strip_prefix("file:").and_then(|it| it.split_once('?')) else {
        return false;
    };
    let last = |key| query.rsplit('&').find_map(|pair| pair.strip_prefix(key));
    last("vfs=") == Some("tidewell")
        && (matches!(path, "" | ":memory:" | "%3Amemory%3A") || last("mode=") == Some("memory"))
}

/// Whether each controller in the list `urls` is also in the list `known`.
fn is_among(urls: &str, known: &str) -> bool {
    let (Ok(urls), Ok(known)) = (urls.parse::<Peers>(), known.parse::<Peers>()) else {
        return false;
    };
    urls.urls().iter().all(|url| known.urls().contains(url))
}

/// The controllers that a token's file is meant for, if a list of them lies beside it. A statement
/// can make a file of that name, but only a database, whose header is no URL.
fn controllers_of(token_file: &str) -> Result<Option<String>, Failure> {
    let list = format!("{token_file}.url");
    match fs::read_to_string(&list) {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|why| Failure::BadAddress(format!("{list}: {why}"))),
    }
}

fn number<T: FromStr>(key: &str, value: &str) -> Result<T, Failure> {
    value.parse().map_err(|_| Failure::BadAddress(format!("{key}={value} is not a fitting number")))
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    fn parse(query: &str) -> Result<Address, Failure> {
        let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
        let pairs: Vec<_> = pairs.map(|(key, value)| (key.into(), value.into())).collect();
        let environment = |name: &str| (name == "TIDEWELL_URL").then(|| "http://far".into());
        Address::parse("shop", &pairs, environment, UNIX_EPOCH + Duration::from_secs(1000))
    }

    #[test]
    fn the_name_wins_over_the_environment() {
        assert_eq!(parse("vfs=tidewell").unwrap().url, "http://far");
        assert_eq!(parse("url=http://near").unwrap().url, "http://near");
    }

    #[test]
    fn an_empty_variable_is_unset() {
        let address = Address::parse("shop", &[], |_| Some(String::new()), UNIX_EPOCH).unwrap();
        assert!(address.url == DEFAULT_URL && address.token.is_none() && address.tls_ca.is_none());
    }

    #[test]
    fn a_relative_token_file_stays_in_the_directory_of_the_opening() {
        let variable = |name: &str| (name == "TIDEWELL_TOKEN_FILE").then(|| "shop.token".into());
        let expected = std::env::current_dir().unwrap().join("shop.token");
        for address in
            [parse("token_file=shop.token"), Address::parse("shop", &[], variable, UNIX_EPOCH)]
        {
            let token = address.unwrap().token;
            assert!(matches!(&token, Some(TokenSource::File(it)) if *it == expected), "{token:?}");
        }
    }

    #[test]
    fn a_doubtful_past_is_refused_and_never_taken_for_the_present() {
        assert_eq!(parse("lsn=0").unwrap().past, Some(Past::Position(Lsn(0))));
        assert_eq!(parse("at=10m ago").unwrap().past, Some(Past::UnixMs(400_000)));
        for query in
            ["lsn=", "lsn=-1", "LSN=5", "at=noon", "lsn=1&at=now", "immutable=1", "cache=shared"]
        {
            assert!(matches!(parse(query), Err(Failure::BadAddress(_))), "{query}");
        }
    }
}
