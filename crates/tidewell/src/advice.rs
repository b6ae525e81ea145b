//! Turns a failure into one line that says what to do.

use std::fmt;
use std::io::ErrorKind;

use tidewell_auth::KeyError;
use tidewell_index::{IndexError, LabelError};
use tidewell_local::LaunchError;
use tidewell_store::{Failure, ReadError};
use tidewell_types::{Error, ErrorCode};

/// Marks the failure of a command's first call, when `tidewell status` would be no help.
#[derive(Debug)]
pub struct NoCluster;

impl fmt::Display for NoCluster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("no cluster answers")
    }
}

pub fn one_line(error: &anyhow::Error) -> String {
    // Some errors repeat their cause in their own text.
    let mut what = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !what.contains(&cause) {
            what = format!("{what}: {cause}");
        }
    }
    let what = what.split_whitespace().collect::<Vec<_>>().join(" ");
    match advice(error) {
        Some(advice) => format!("{what}; {advice}"),
        None => what,
    }
}

fn advice(error: &anyhow::Error) -> Option<&'static str> {
    if let Some(LaunchError::Port { .. }) = error.downcast_ref() {
        return Some("stop what is using it, or choose another with --port");
    }
    if error.is::<NoCluster>() {
        return Some("start one with `tidewell up`, or say where it is with --url");
    }
    if let Some(KeyError::File(_, why)) = error.downcast_ref() {
        let is_missing = why.kind() == ErrorKind::NotFound;
        return is_missing
            .then_some("check the path; `tidewell token --help` says how to make keys");
    }
    let unreachable = matches!(error.downcast_ref(), Some(IndexError::Unavailable(_)))
        || matches!(
            error.downcast_ref(),
            Some(LabelError::Unavailable(_) | LabelError::NotWritten { .. })
        );
    if unreachable || error.is::<ReadError>() || error.is::<Failure>() {
        return Some(
            "check the names and the AWS_* variables, which `tidewell up` leaves in DIR/env",
        );
    }
    let refusal = match error.downcast_ref() {
        Some(
            tidewell_postgres::Error::Refused(why) | tidewell_postgres::Error::GaveUp(.., why),
        ) => why,
        _ => error.downcast_ref::<Error>()?,
    };
    Some(match refusal.code {
        ErrorCode::Unavailable | ErrorCode::Moved => "look at `tidewell status`, then try again",
        ErrorCode::Overloaded => "try again later",
        ErrorCode::RateLimited => {
            "try again then, or raise the limit with `tidewell tenant limits`"
        }
        ErrorCode::Full => "see `tidewell tenant usage` and `tidewell tenant limits`",
        ErrorCode::NotYetIngested => "`tidewell tenant show` tells the newest position",
        ErrorCode::BelowHorizon => "`tidewell tenant show` tells the oldest position",
        ErrorCode::NoSuchTenant => "see `tidewell tenant list`, or use `tidewell tenant create`",
        ErrorCode::Conflict => {
            "look at `tidewell tenant show` or `tidewell node list`, then try again"
        }
        ErrorCode::OutcomeUnknown => "read the pages before you write them again",
        ErrorCode::Invalid => "nothing was changed, see --help",
        ErrorCode::Unauthorized => "give --token-file a token from `tidewell token issue`",
        ErrorCode::Corrupt => "audit the bucket with `tidewell scrub --deep`",
    })
}
