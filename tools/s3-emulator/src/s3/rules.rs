//! S3's rules for conditions and errors, in the store's terms.

use hyper::StatusCode;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use crate::store::{Condition, FileError, Meta, PutError, PutRules, UploadError};
use crate::traffic::Call;

pub fn etag(meta: &Meta) -> Option<ETag> {
    Some(ETag::Strong(meta.etag.clone()))
}

pub fn put_rules(
    call: &Call,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<PutRules> {
    let condition = match (if_match, if_none_match) {
        _ if call.faults.ignore_conditions => Condition::Always,
        (None, None) => Condition::Always,
        (None, Some(ETagCondition::Any)) => Condition::Absent,
        (Some(ETagCondition::Any), None) => Condition::Present,
        (Some(ETagCondition::ETag(etag)), None) => Condition::HasEtag(etag.into_value()),
        (_, Some(_)) => {
            return Err(s3_error!(NotImplemented, "a write takes If-Match or `If-None-Match: *`"));
        }
    };
    if call.conflicts() && !matches!(condition, Condition::Always) {
        return Err(s3_error!(ConditionalRequestConflict, "another write of the key is under way"));
    }
    let max_mb = call.faults.max_mb;
    Ok(PutRules {
        condition,
        max_total_bytes: (max_mb > 0.0).then_some((max_mb * 1e6) as u64),
        access_key: Some(call.access_key().to_owned()),
    })
}

/// The conditions of a GET or a HEAD.
pub struct ReadConditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl ReadConditions {
    /// A condition on the ETag overrides its counterpart on the time (RFC 9110, section 13.2.2).
    pub fn check(&self, meta: &Meta) -> S3Result<()> {
        let matches =
            |wanted: &ETagCondition| wanted.as_etag().is_none_or(|e| e.value() == meta.etag);
        let unmodified_since = |time: &Timestamp| Timestamp::from(meta.modified()) <= *time;
        let same = |etag: &Option<ETagCondition>, time: &Option<Timestamp>| {
            etag.as_ref().map(matches).or(time.as_ref().map(unmodified_since))
        };
        if same(&self.if_match, &self.if_unmodified_since) == Some(false) {
            return Err(s3_error!(PreconditionFailed));
        }
        if same(&self.if_none_match, &self.if_modified_since) == Some(true) {
            return Err(s3_error!(NotModified));
        }
        Ok(())
    }
}

impl From<FileError> for S3Error {
    fn from(error: FileError) -> Self {
        s3_error!(InternalError, "{error}")
    }
}

impl From<PutError> for S3Error {
    fn from(error: PutError) -> Self {
        match error {
            PutError::ConditionFailed => s3_error!(PreconditionFailed, "{error}"),
            PutError::NothingToReplace => s3_error!(NoSuchKey, "{error}"),
            PutError::File(error) => error.into(),
            PutError::Full => {
                let code = S3ErrorCode::Custom("InsufficientStorage".into());
                let mut full = S3Error::with_message(code, error.to_string());
                full.set_status_code(StatusCode::INSUFFICIENT_STORAGE);
                full
            }
        }
    }
}

impl From<UploadError> for S3Error {
    fn from(error: UploadError) -> Self {
        match error {
            UploadError::NotOpen => s3_error!(NoSuchUpload, "{error}"),
            UploadError::UnknownPart(_) => s3_error!(InvalidPart, "{error}"),
            UploadError::BadOrder => s3_error!(InvalidPartOrder, "{error}"),
            UploadError::PartTooSmall(_) => s3_error!(EntityTooSmall, "{error}"),
            UploadError::WrongChecksum => s3_error!(BadDigest, "{error}"),
            UploadError::ChecksumNotAnnounced => s3_error!(InvalidRequest, "{error}"),
            UploadError::Put(error) => error.into(),
            UploadError::File(error) => error.into(),
        }
    }
}
