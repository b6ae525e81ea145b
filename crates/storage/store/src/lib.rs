//! Access to the object store: what is sent, when, and what happens when it fails.

mod answer;
mod bucket;
mod client;
mod credentials;
mod damage;
mod date;
mod deletion;
mod deletion_reply;
mod download;
mod eras;
mod hedge;
mod http_client;
mod interceptor;
mod large_body;
mod link;
mod listing;
mod metrics;
mod options;
mod outage;
mod overdue;
mod pace;
mod payload;
mod permissions;
mod pins;
mod probe;
mod read;
mod request_count;
mod requests;
mod s3;
mod secrets;
mod sending;
mod signing;
mod stall_watch;
mod turns;
mod upload_queue;
mod variables;

pub use bucket::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, StoredPart, UnfinishedUpload, Version,
};
pub use client::Store;
pub use damage::{Found, LayerEvidence, MOST_INDEX_BYTES};
pub use deletion::DELETE_BATCH_KEYS;
pub use download::Download;
pub use eras::{Era, Eras, NUMBERS_PER_GENERATION, without_era};
pub use link::{Lane, Request, Tries};
pub use metrics::Operation;
pub use options::{StoreOptions, WallClock};
pub use payload::Payload;
pub use pins::Pins;
pub use probe::{Checksums, ProbeError, Trial};
pub use read::{Priority, ReadError};
pub use request_count::RequestCount;
pub use s3::S3Bucket;
pub use variables::{ENDPOINT_VARIABLES, OpenError};
