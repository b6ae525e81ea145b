//! S3's `x-amz-checksum-*` headers: what a request claims of its body, and what a reply reports.

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::{S3Result, s3_error};

/// The algorithms that S3 offers, as their headers name them.
const ALGORITHMS: [&str; 5] = ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"];

/// Hashes a request's body, and compares the result with the checksum in the request's headers.
#[derive(Default)]
pub struct Verifier {
    /// The algorithm and its value.
    claimed: Option<(&'static str, String)>,
    hasher: ChecksumHasher,
}

impl Verifier {
    pub fn for_request(headers: &HeaderMap) -> S3Result<Self> {
        let mut claims = ALGORITHMS.into_iter().filter_map(|algorithm| {
            let value = headers.get(format!("x-amz-checksum-{algorithm}"))?;
            Some((algorithm, String::from_utf8_lossy(value.as_bytes()).into_owned()))
        });
        let claimed = claims.next();
        if claims.next().is_some() {
            return Err(s3_error!(InvalidRequest, "a request takes one x-amz-checksum- header"));
        }
        let uses = |algorithm| claimed.as_ref().is_some_and(|(claimed, _)| *claimed == algorithm);
        let hasher = ChecksumHasher {
            crc32: uses("crc32").then(Default::default),
            crc32c: uses("crc32c").then(Default::default),
            crc64nvme: uses("crc64nvme").then(Default::default),
            sha1: uses("sha1").then(Default::default),
            sha256: uses("sha256").then(Default::default),
        };
        Ok(Self { claimed, hasher })
    }

    pub fn update(&mut self, piece: &[u8]) {
        self.hasher.update(piece);
    }

    /// Fails if the body was not as claimed. Returns its CRC-32C, if that was the algorithm.
    pub fn finish(self) -> S3Result<Option<u32>> {
        let Some((algorithm, claimed)) = self.claimed else { return Ok(None) };
        let sums = self.hasher.finalize();
        let crc32c = sums.checksum_crc32c.as_deref().map(decode).transpose()?;
        let computed = (sums.checksum_crc32.or(sums.checksum_crc32c).or(sums.checksum_crc64nvme))
            .or(sums.checksum_sha1.or(sums.checksum_sha256));
        if computed != Some(claimed) {
            return Err(s3_error!(BadDigest, "the body does not have the {algorithm} given"));
        }
        Ok(crc32c)
    }
}

pub fn encode(crc32c: u32) -> String {
    BASE64_STANDARD.encode(crc32c.to_be_bytes())
}

pub fn decode(crc32c: &str) -> S3Result<u32> {
    let bytes = BASE64_STANDARD.decode(crc32c).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.map(u32::from_be_bytes).ok_or(s3_error!(InvalidRequest, "`{crc32c}` is not a CRC-32C"))
}
