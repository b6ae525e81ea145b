//! The promises of the remote index, tested with faults, order and time under control.

mod answers;
mod attach;
mod census;
mod commit;
mod deletion;
mod integrity;
mod large;
mod later_format;
mod life;
mod link;
mod map;
mod origins;
mod owner;
mod restored;
mod retention;
mod rollback;
mod s3;
mod scrub;
mod seals;
mod sweep;
mod tombstones;
mod transfer;
