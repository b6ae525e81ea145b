//! Why a bucket is refused. Each message says what the operator should run.

use tidewell_store::{Failure, ReadError};
use tidewell_types::{ClusterId, Malformed, TenantName};

/// Why a label could not be read or written, or does not admit this process.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum LabelError {
    #[error(
        "no cluster has used {url}; check the bucket, the prefix and the endpoint, or make a new \
         cluster with `tidewell init --store {url}`"
    )]
    Empty { url: String },
    #[error(
        "{url} is in use, but has no label of this version; stop every server and controller, and \
         run `tidewell init --upgrade --store {url}` with the controller's --dir or --etcd"
    )]
    Unlabelled { url: String },
    #[error(
        "{url} is a backup that has lost its label; correct --store, or repair the backup with \
         `tidewell backup --to {url}`"
    )]
    UnlabelledBackup { url: String },
    #[error(
        "another command has changed {url} meanwhile, so this one has stopped; \
         `tidewell init --store {url}` tells whose the bucket is now"
    )]
    Overtaken { url: String },
    #[error(
        "the controllers' records are not those of the tenants in {url}; correct --store, --dir or \
         --etcd, or remove the records to accept the bucket as it is"
    )]
    OtherRecords { url: String },
    #[error("{url} was labelled by a later version of Tidewell; run that version")]
    LaterFormat { url: String },
    #[error(
        "the label {key} of {url} is damaged: {why}; in a backup, delete that key and run the \
         backup again; in a cluster's bucket, stop every role and replace it with \
         `tidewell init --adopt --store {url}`"
    )]
    Damaged { url: String, key: String, why: Malformed },
    #[error(
        "{key} is damaged, and no label repeats it: {why}; put that object back, since it says which \
         indexes are this cluster's"
    )]
    DamagedEras { key: String, why: Malformed },
    #[error(
        "the cluster {cluster} has committed in {url}, but its label and its record under eras/ are \
         lost, and without them every tenant would go back; put either back, or adopt a backup in an \
         empty prefix"
    )]
    LostEra { url: String, cluster: ClusterId },
    #[error(
        "the bucket was adopted before it had the commits of {tenant} that the controllers' records \
         show, and would go on without them; copy the original to an empty prefix, and adopt it there"
    )]
    AdoptedTooEarly { tenant: TenantName },
    #[error("an adoption of {url} has begun; finish it with `tidewell init --adopt --store {url}`")]
    Claimed { url: String },
    #[error(
        "{url} belongs to the cluster {owner}, and not to {given}; check --store and --cluster-id"
    )]
    OtherCluster { url: String, owner: ClusterId, given: ClusterId },
    #[error(
        "{url} belongs to the cluster named {name}, and not to {given}; correct --cluster, or \
         rename the cluster with `tidewell init --store {url} --cluster {given}`"
    )]
    OtherName { url: String, name: String, given: String },
    #[error(
        "{url} is a copy of {original}; correct --store, or make the copy a cluster of its own \
         with `tidewell init --adopt --store {url}`"
    )]
    Copy { url: String, original: String },
    #[error(
        "{url} is a backup of {original}; correct --store, or copy the backup and make the copy \
         a cluster of its own with `tidewell init --adopt`"
    )]
    Backup { url: String, original: String },
    #[error(
        "the label of {url} permits only {}, and {endpoint} might lead to a replica; prove that it \
         does not with `tidewell endpoint add`, or if the store's address has changed, run \
         `tidewell endpoint reset`",
        permitted.join(" and ")
    )]
    UnknownEndpoint { url: String, endpoint: String, permitted: Vec<String> },
    #[error(
        "{endpoint} does not lead to the same store as {permitted}: they disagree on which of two \
         conditional writes won, as a replica would"
    )]
    Replica { endpoint: String, permitted: String },
    #[error(
        "conditional writes through {endpoint} and {permitted} could not be made to arrive together, \
         so they may lead to two stores; try again from a machine with steadier paths to both"
    )]
    NoCloseRace { endpoint: String, permitted: String },
    #[error("the label has no endpoint {endpoint}; see `tidewell endpoint list`")]
    NoSuchEndpoint { endpoint: String },
    #[error("{endpoint} can be removed only through another endpoint that the label permits")]
    EndpointInUse { endpoint: String },
    #[error("{key} cannot be written for now: {why}")]
    NotWritten { key: String, why: Failure },
    #[error(transparent)]
    Unavailable(#[from] ReadError),
}
