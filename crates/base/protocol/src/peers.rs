//! Several addresses of one service, of which any that works will do.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewell_net::settings::base_url;
use tidewell_types::Error;

/// Base URLs, written with commas or newlines between them. Clones agree on which one is in use.
#[derive(Clone, Debug)]
pub struct Peers {
    urls: Arc<[String]>,
    current: Arc<AtomicUsize>,
}

impl Peers {
    /// All of them, of which there is at least one.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// The one to try.
    pub fn current(&self) -> &str {
        &self.urls[self.current.load(Relaxed)]
    }

    /// Goes on to the next, unless somebody else who found `failed` wanting has done so.
    pub fn pass_over(&self, failed: &str) {
        let next = |at: usize| (self.urls[at] == failed).then(|| (at + 1) % self.urls.len());
        _ = self.current.fetch_update(Relaxed, Relaxed, next);
    }

    /// Goes on to the one that `url` belongs to, if that is any of them.
    pub fn prefer(&self, url: &str) {
        let has_it = |base: &String| url.strip_prefix(base).is_some_and(|it| it.starts_with('/'));
        if let Some(at) = self.urls.iter().position(has_it) {
            self.current.store(at, Relaxed);
        }
    }
}

impl FromStr for Peers {
    type Err = Error;

    fn from_str(text: &str) -> Result<Peers, Error> {
        let url = |url: &str| {
            base_url(url.trim()).map_err(|_| {
                let shown = without_password(url);
                Error::invalid(format!("{shown:?} is not a URL like http://HOST:PORT"))
            })
        };
        let urls = text
            .split(',')
            .flat_map(|lines| lines.trim().split('\n'))
            .map(url)
            .collect::<Result<_, _>>()?;
        Ok(Peers { urls, current: Arc::default() })
    }
}

impl fmt::Display for Peers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.urls.iter().map(|url| without_password(url))).join(","))
    }
}

/// A base URL as it may be shown, which is without any user and password.
pub fn without_password(url: &str) -> String {
    match (url.split_once("://"), url.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, address))) => format!("{scheme}://{address}"),
        _ => url.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_who_find_one_peer_down_skip_only_that_one() {
        let peers: Peers = "http://a/, http://b,http://c".parse().unwrap();
        (0..2).for_each(|_| peers.clone().pass_over("http://a"));
        assert_eq!(peers.current(), "http://b");
        assert!(
            ["", "a:1", "http://a,", "http://a http://b", "http://a:port"]
                .iter()
                .all(|text| text.parse::<Peers>().is_err())
        );
    }

    #[test]
    fn a_list_may_have_one_url_on_each_line() {
        let peers: Peers = "http://a\r\nhttp://b,\nhttp://c\n".parse().unwrap();
        assert_eq!(peers.urls(), ["http://a", "http://b", "http://c"]);
    }

    #[test]
    fn the_peer_that_a_redirect_led_to_is_asked_next() {
        let peers: Peers = "http://a,http://b:1,http://b:10".parse().unwrap();
        ["http://b:10/path", "http://stranger/path"].iter().for_each(|url| peers.prefer(url));
        assert_eq!(peers.current(), "http://b:10");
    }
}
