//! Decodes the pages of S3's listings.
//!
//! `object_store`'s decoder takes any XML or HTML for an empty page, and fails a whole page for one
//! key that is not a valid path. Here a page must have S3's root element and say whether it is the
//! last, and a key is any text.

use serde::Deserialize;

use crate::answer::unsettled;
use crate::bucket::{Failure, Listed, UnfinishedUpload, Version};

#[derive(Deserialize)]
enum Document {
    ListBucketResult(ObjectsPage),
    ListMultipartUploadsResult(UploadsPage),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectsPage {
    #[serde(default)]
    contents: Vec<ObjectEntry>,
    #[serde(default)]
    common_prefixes: Vec<FolderEntry>,
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectEntry {
    key: String,
    size: u64,
    #[serde(default)]
    e_tag: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct FolderEntry {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadsPage {
    #[serde(default)]
    upload: Vec<UploadEntry>,
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadEntry {
    key: String,
    upload_id: String,
}

fn decode(body: &[u8]) -> Result<Document, Failure> {
    quick_xml::de::from_reader(body).map_err(|why| unsettled(format!("it is no listing: {why}")))
}

fn decode_objects(body: &[u8]) -> Result<ObjectsPage, Failure> {
    let Document::ListBucketResult(page) = decode(body)? else {
        return Err(unsettled("it is no listing of objects"));
    };
    if page.is_truncated && page.next_continuation_token.is_empty() {
        return Err(unsettled("a listing does not say where it goes on"));
    }
    Ok(page)
}

/// Whether a page shows `key` in this version.
pub(crate) fn shows(body: &[u8], key: &str, version: &Version) -> Result<bool, Failure> {
    let (page, _) = objects(body, "")?;
    Ok(page.iter().any(|it| it.key == key && it.version.bare() == version.bare()))
}

/// A page of the folders under `prefix`, and the token for the next page.
pub(crate) fn folders(body: &[u8], prefix: &str) -> Result<(Vec<String>, Option<String>), Failure> {
    let page = decode_objects(body)?;
    let folders = page.common_prefixes.iter().filter_map(|folder| {
        Some(folder.prefix.strip_prefix(prefix)?.strip_suffix('/')?.to_owned())
    });
    Ok((folders.collect(), page.is_truncated.then_some(page.next_continuation_token)))
}

/// A page of objects, with `prefix` taken off their keys, and the token for the next page.
pub(crate) fn objects(body: &[u8], prefix: &str) -> Result<(Vec<Listed>, Option<String>), Failure> {
    let page = decode_objects(body)?;
    let objects = page.contents.into_iter().filter_map(|ObjectEntry { key, size, e_tag }| {
        Some(Listed {
            key: key.strip_prefix(prefix)?.to_owned(),
            bytes: size,
            version: Version(e_tag),
        })
    });
    Ok((objects.collect(), page.is_truncated.then_some(page.next_continuation_token)))
}

/// A page of uploads, with `prefix` taken off their keys, and what the next page follows.
pub(crate) fn uploads(
    body: &[u8],
    prefix: &str,
) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
    let Document::ListMultipartUploadsResult(page) = decode(body)? else {
        return Err(unsettled("it is no listing of uploads"));
    };
    let upload =
        |key: &str, id| Some(UnfinishedUpload { key: key.strip_prefix(prefix)?.into(), id });
    let uploads = page.upload.into_iter().filter_map(|it| upload(&it.key, it.upload_id));
    let uploads: Vec<_> = uploads.collect();
    if !page.is_truncated {
        return Ok((uploads, None));
    }
    let marker = upload(&page.next_key_marker, page.next_upload_id_marker);
    match marker.filter(|it| !it.key.is_empty()).or_else(|| uploads.last().cloned()) {
        Some(next) => Ok((uploads, Some(next))),
        None => Err(unsettled("a listing does not say where it goes on")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_page_that_says_how_it_goes_on_is_a_listing() {
        for root in ["ListBucketResult", "ListMultipartUploadsResult"] {
            for body in [
                String::new(),
                "<html><IsTruncated>false</IsTruncated></html>".into(),
                format!("<{root}/>"),
                format!("<{root}><IsTruncated>false</IsTruncated>"),
                format!("<{root}><IsTruncated>true</IsTruncated></{root}>"),
            ] {
                let body = body.as_bytes();
                assert!(objects(body, "").is_err() && uploads(body, "").is_err());
            }
        }
    }

    #[test]
    fn an_empty_page_of_uploads_goes_on_from_its_markers() {
        let body = "<ListMultipartUploadsResult><NextKeyMarker>p/key</NextKeyMarker>\
                    <NextUploadIdMarker>7</NextUploadIdMarker><IsTruncated>true</IsTruncated>\
                    </ListMultipartUploadsResult>";
        let next = UnfinishedUpload { key: "key".into(), id: "7".into() };
        assert_eq!(uploads(body.as_bytes(), "p/"), Ok((vec![], Some(next))));
    }

    #[test]
    fn a_key_may_be_any_text() {
        let entry = |key| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>");
        let entries = ["a//b", " a ", "a&#x1;", "&lt;"].map(entry).concat();
        let body = format!(
            "<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>"
        );
        let (page, _) = objects(body.as_bytes(), "").unwrap();
        assert_eq!(Vec::from_iter(page.iter().map(|it| &it.key)), ["a//b", " a ", "a\x01", "<"]);
    }
}
