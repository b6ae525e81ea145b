//! How a bucket becomes a cluster's: the probe, the label, and the upgrade of an old bucket.

mod endpoints;
mod fixture;
mod label;
mod listings;
mod repeats;
mod roots;

const URL: &str = "s3://bucket/prefix";
