//! The HTTP client that reaches the store.
//!
//! `object_store` would build the same one, except that it leaves `TCP_USER_TIMEOUT` at 30 s and has no
//! option for it. The kernel then cuts off an upload that a slow proxy holds back for that long, however
//! long its deadline is. Here only the deadlines end a request.

use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::{Certificate, Client, NoProxy, Proxy, Url};
use tidewell_net::ShufflingResolver;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

const USER_AGENT: &str = concat!("tidewell/", env!("CARGO_PKG_VERSION"));

/// Whether the URL leads to this machine.
pub(crate) fn is_loopback(url: &str) -> bool {
    let url = Url::parse(url).ok();
    url.as_ref().and_then(Url::host_str).is_some_and(|host| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
    })
}

/// Builds a client by those `options` that the `AWS_*` variables can set. One whose requests are all
/// for this machine `is_local`, and ignores `http_proxy`, since that proxy is commonly on another.
/// If there are any `authorities`, it trusts those in place of the machine's.
pub(crate) fn build(
    options: &ClientOptions,
    is_local: bool,
    authorities: &[Certificate],
) -> Outcome<Client> {
    let text = |key| options.get_config_value(&key);
    let flag = |key| text(key).map_or(Ok(false), |it| parse_flag(&it));
    let time = |key| text(key).map(|it| humantime::parse_duration(&it)).transpose();
    let mut builder = Client::builder()
        .user_agent(text(Key::UserAgent).as_deref().unwrap_or(USER_AGENT))
        // A redirect would carry the session token to another host, and may turn a PUT into a GET.
        .redirect(reqwest::redirect::Policy::none())
        .https_only(!flag(Key::AllowHttp)?)
        .danger_accept_invalid_certs(flag(Key::AllowInvalidCertificates)?)
        .http2_keep_alive_interval(time(Key::Http2KeepAliveInterval)?)
        .http2_keep_alive_while_idle(flag(Key::Http2KeepAliveWhileIdle)?)
        .http2_max_frame_size(text(Key::Http2MaxFrameSize).map(|it| it.parse::<u32>()).transpose()?)
        // A body that is decompressed on the way would not have the object's length.
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate();
    #[cfg(target_os = "linux")]
    {
        builder = builder.tcp_user_timeout(None);
    }
    let timers: [(_, fn(_, Duration) -> _); 5] = [
        (Key::Timeout, reqwest::ClientBuilder::timeout),
        (Key::ConnectTimeout, reqwest::ClientBuilder::connect_timeout),
        (Key::ReadTimeout, reqwest::ClientBuilder::read_timeout),
        (Key::PoolIdleTimeout, reqwest::ClientBuilder::pool_idle_timeout),
        (Key::Http2KeepAliveTimeout, reqwest::ClientBuilder::http2_keep_alive_timeout),
    ];
    for (key, set) in timers {
        if let Some(time) = time(key)? {
            builder = set(builder, time);
        }
    }
    if let Some(most) = text(Key::PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(most.parse()?);
    }
    let mut certificates = authorities.to_vec();
    if let Some(url) = text(Key::ProxyUrl) {
        let excluded = text(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        let pem = text(Key::ProxyCaCertificate);
        certificates.extend(pem.map(|it| Certificate::from_pem(it.as_bytes())).transpose()?);
    } else if is_local {
        builder = builder.no_proxy();
    }
    builder = match flag(Key::NoSystemCertificates)? || !authorities.is_empty() {
        true => builder.tls_certs_only(certificates),
        false => builder.tls_certs_merge(certificates),
    };
    if flag(Key::Http1Only)? {
        builder = builder.http1_only();
    }
    if flag(Key::Http2Only)? {
        builder = builder.http2_prior_knowledge();
    }
    if flag(Key::RandomizeAddresses)? {
        builder = builder.dns_resolver(ShufflingResolver);
    }
    Ok(builder.build()?)
}

fn parse_flag(text: &str) -> Outcome<bool> {
    match &*text.to_ascii_lowercase() {
        "1" | "true" | "on" | "yes" | "y" => Ok(true),
        "0" | "false" | "off" | "no" | "n" => Ok(false),
        _ => Err(format!("{text} is neither true nor false").into()),
    }
}
