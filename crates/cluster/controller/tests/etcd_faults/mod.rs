//! An etcd that drops a living leader's key, or damages a record.

mod election;
mod records;
