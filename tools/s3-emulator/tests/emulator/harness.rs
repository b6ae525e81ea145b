//! An emulator in this process, and clients that never retry.

use std::path::Path;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig};
use tempfile::TempDir;
use tidewell_emulator::{Config, Control, DEFAULT_BUCKET, Emulator, aws_variables};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub struct Running {
    pub url: String,
    pub control: Control,
    /// The client `server-0`.
    pub store: AmazonS3,
    pub dir: TempDir,
    shutdown: CancellationToken,
    serving: JoinHandle<()>,
}

impl Running {
    pub async fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap()).await
    }

    pub async fn start_in(dir: TempDir) -> Self {
        let emulator = Emulator::bind(Config::new(dir.path())).await.unwrap();
        let (url, shutdown) = (emulator.url().to_owned(), CancellationToken::new());
        let serving = tokio::spawn(emulator.serve(shutdown.clone()));
        let store = builder(&url, "server-0").build().unwrap();
        Self { control: Control::new(&url).unwrap(), url, store, dir, shutdown, serving }
    }

    pub fn client(&self, access_key: &str) -> AmazonS3 {
        builder(&self.url, access_key).build().unwrap()
    }

    pub async fn stop(self) -> TempDir {
        self.shutdown.cancel();
        self.serving.await.unwrap();
        self.dir
    }
}

pub fn builder(url: &str, access_key: &str) -> AmazonS3Builder {
    let builder = AmazonS3Builder::new()
        .with_bucket_name(DEFAULT_BUCKET)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    aws_variables(url, access_key).into_iter().fold(builder, |builder, (name, value)| {
        builder.with_config(name.to_lowercase().parse().unwrap(), value)
    })
}

pub fn random_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
    bytes.into()
}

pub async fn put(
    store: &AmazonS3,
    key: &str,
    body: impl Into<Bytes>,
) -> object_store::Result<PutResult> {
    put_if(store, key, body, PutMode::Overwrite).await
}

pub async fn put_if(
    store: &AmazonS3,
    key: &str,
    body: impl Into<Bytes>,
    mode: PutMode,
) -> object_store::Result<PutResult> {
    store.put_opts(&key.into(), body.into().into(), mode.into()).await
}

pub async fn get(store: &AmazonS3, key: &str) -> object_store::Result<Bytes> {
    store.get(&key.into()).await?.bytes().await
}

/// The files of objects, parts and drafts under `dir`.
pub fn files(dir: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| !path.ends_with("lock"));
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}
