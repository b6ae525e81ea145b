//! Lists unfinished uploads, for which `object_store` has no call.

use std::time::Duration;

use object_store::client::{HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};

use super::S3Bucket;
use crate::answer::{classify, unsettled, without_reply};
use crate::bucket::{Failure, UnfinishedUpload};
use crate::interceptor::Listing;
use crate::listing;

impl S3Bucket {
    /// One page of the uploads under `root` and `prefix`, with `root` taken off their keys.
    pub(super) async fn page_of_uploads(
        &self,
        root: &str,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
        let mut query = vec![("uploads", String::new()), ("prefix", format!("{root}{prefix}"))];
        if let Some(after) = after {
            query.push(("key-marker", format!("{root}{}", after.key)));
            query.extend((!after.id.is_empty()).then(|| ("upload-id-marker", after.id.clone())));
        }
        listing::uploads(&Listing::body(self.query_bucket(query).await?.extensions()), root)
    }

    /// All the uploads under `prefix`, picked out of those of the whole bucket.
    pub(super) async fn pick_uploads(
        &self,
        prefix: &str,
    ) -> Result<Vec<UnfinishedUpload>, Failure> {
        let (mut picked, mut after) = (Vec::new(), None);
        loop {
            let (page, next) = self.page_of_uploads("", "", after.as_ref()).await?;
            picked.extend(page.into_iter().filter_map(|UnfinishedUpload { key, id }| {
                let key = key.strip_prefix(&self.prefix).filter(|key| key.starts_with(prefix))?;
                Some(UnfinishedUpload { key: key.into(), id })
            }));
            match next {
                None => return Ok(picked),
                next if next == after => return Err(unsettled("a listing does not advance")),
                next => after = next,
            }
        }
    }

    /// A GET of the bucket itself that `object_store` has no call for, but can sign.
    async fn query_bucket(&self, query: Vec<(&str, String)>) -> Result<HttpResponse, Failure> {
        let options = SignedUrlOptions::default().with_query(query);
        let (root, valid_for) = (Path::default(), Duration::from_secs(900));
        let url = self.s3.signed_url_opts(http::Method::GET, &root, valid_for, &options).await;
        let request = http::Request::get(url.map_err(classify)?.as_str());
        let request = request
            .extension(Listing::default())
            .body(HttpRequestBody::empty())
            .map_err(unsettled)?;
        let client = self.connector.latest.lock().clone();
        let client = client.ok_or_else(|| unsettled("there is no HTTP client"))?;
        let reply = client.execute(request).await.map_err(|error| without_reply(&error))?;
        if !reply.status().is_success() {
            let status = reply.status().as_u16();
            let body = reply.into_body().bytes().await.map_err(unsettled)?;
            return Err(match Failure::of_reply(status, &String::from_utf8_lossy(&body)) {
                Failure::Unsettled(why) if status == 405 => Failure::Denied(why),
                failure if failure.is_answer() => unsettled(failure),
                failure => failure,
            });
        }
        Ok(reply)
    }
}
