//! Names: of local files, of objects in the bucket, of tenants and of peers.
//!
//! What is deleted is chosen by name, so only the very text that Tidewell would write may parse.

use tidewell_cache::ExtentFile;
use tidewell_index::keys;
use tidewell_protocol::peers::Peers;
use tidewell_types::{Digest, TenantName};

use crate::Target;

pub const NAMES: Target = Target {
    name: "names",
    run: |input| str::from_utf8(input).is_ok_and(parses),
    seeds: || {
        let file = "shop.000102030405060708090a0b0c0d0e0f.2.8388608";
        let keys = [
            "objects/shop/1/2-3",
            "objects/shop/1/2-3.chunk",
            "heat/shop/1",
            "index/shop/fffffffffffffffe",
            "indexes/shop",
            "revoked/000102030405060708090a0b0c0d0e0f",
        ];
        let bundled = "shop.000102030405060708090a0b0c0d0e0f.0.100.1f-16384-4096";
        let others = [file, bundled, "shop_2-a", "00000000000000aa", "http://a:1/, https://b"];
        keys.into_iter().chain(others).map(Vec::from).collect()
    },
};

fn parses(text: &str) -> bool {
    let file = ExtentFile::parse(text).map(|file| assert_eq!(file.to_string(), text));
    let object = keys::parse_object(text).map(|name| {
        assert!(text == name.to_string() || text == keys::chunk(&name));
        assert!(text.starts_with(&keys::objects_of(&name.namespace.tenant)));
    });
    let heat = keys::parse_heat(text).map(|it| assert!(text.ends_with(&format!("/{it}"))));
    let index =
        keys::parse_index(text).map(|(name, number)| assert_eq!(keys::index(&name, number), text));
    let name = keys::parse_name(text).map(|name| assert_eq!(keys::name(&name), text));
    let revocation = keys::parse_revocation(text).map(|id| assert_eq!(keys::revocation(id), text));
    let tenant = text.parse::<TenantName>().ok().map(|name| {
        assert!(name.as_str() == text && text.is_ascii() && !text.contains(['/', '.', '%', '?']));
    });
    let digest = text.parse::<Digest>().ok().map(|it| assert_eq!(it.to_string().parse(), Ok(it)));
    let peers = text.parse::<Peers>().ok().map(|peers| peers.pass_over(peers.current()));
    [file, object, heat, index, name, revocation, tenant, digest, peers].iter().any(Option::is_some)
}
