//! The promises of the remote index, tested with faults, order and time under control.

mod answers;
mod attach;
mod backup;
mod branches;
mod changes;
mod commit;
mod deletion;
mod head;
mod integrity;
mod large;
mod later_format;
mod life;
mod link;
mod map;
mod old_indexes;
mod owner;
mod put_back;
mod retention;
mod revocations;
mod rollback;
mod rot;
mod s3;
mod scrub;
mod sweep;
mod transfer;
