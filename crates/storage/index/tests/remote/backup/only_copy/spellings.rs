//! All spellings of a store's URL that lead to the same objects are the same bucket.

use super::*;

const SPELLINGS: [&str; 4] = ["s3://b/live", "s3://b/live/", "s3://b//live", "s3://b//live/"];

/// A cluster with a tenant, whose label was made with `url`.
async fn labelled_as(url: &str) -> Site {
    let site = Site::new(1, 1).await;
    adopt_with(&site.live.store(), url, eras::LOCKED).await.unwrap();
    serve(&site.live).await;
    site
}

#[tokio::test(start_paused = true)]
async fn no_spelling_makes_a_clusters_bucket_pass_for_a_copy() {
    for labelled in SPELLINGS {
        let store = labelled_as(labelled).await.live.store();
        let cluster_id = read_label(&store, labelled).await.unwrap().id;
        for url in SPELLINGS {
            let outcome = adopt(&store, url, None).await;
            assert!(matches!(outcome, Err(BackupError::MayBeRunning { .. })), "{labelled} {url}");
            check_label(&store, &Membership { cluster_id, url, name: None }).await.unwrap();
        }
        for url in ["s3://b", "s3://blive", "s3://b/live/2", "s3://b/live2"] {
            check_label(&store, &Membership { cluster_id, url, name: None }).await.unwrap_err();
        }
    }
}
