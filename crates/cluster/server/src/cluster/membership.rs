//! Shows the leader which bucket this server has, and keeps that bucket's label up to date.
//!
//! A server writes no label until the leader tells it to, and touches no index until it is admitted.
//! Once admitted it needs no store to register again, and it serves on if a later leader refuses it.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Uri;
use futures::future::OptionFuture;
use tidewell_index::{
    Label, Store, census, forget_challenge, read_label, revise_label, write_challenge,
};
use tidewell_net::Network;
use tidewell_protocol::bucket::{BucketReport, Evidence, Objection, normal_url};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::cache_directory::Lock;
use crate::cluster::directory_note::DirectoryNote;
use crate::config::Config;
use crate::server::Server;

/// A server that is refused looks again, since another may just have written the label.
const MOST_RETRIES: u32 = 2;
const REFUSAL_PAUSE: Duration = Duration::from_secs(2);
const MOST_CONTROLLERS: usize = 16;
const CONNECT_LIMIT: Duration = Duration::from_secs(1);
/// A server that is serving must not depend on the store to register.
const LOOK_LIMIT: Duration = Duration::from_secs(1);
const LISTING_RETRY: Duration = Duration::from_secs(1);

/// The leader will not have this server, for the reason given.
#[derive(Debug, thiserror::Error)]
#[error("the controller refuses this server's bucket: {0}")]
pub struct WrongBucket(String);

pub struct Membership {
    server: Arc<Server>,
    network: Network,
    report: BucketReport,
    refusals: u32,
    signing: Option<AbortOnDropHandle<Label>>,
    is_signed: bool,
    note_path: Option<(PathBuf, Lock)>,
    /// Whether the directory was not locked yet when its note would have been read.
    is_note_unread: bool,
    /// What the run before left there, until this run is admitted.
    last_note: Option<DirectoryNote>,
    noting: Option<AbortOnDropHandle<()>>,
}

impl Membership {
    /// Looks at the bucket, however long that takes.
    pub async fn new(
        server: Arc<Server>,
        network: Network,
        note_path: Option<(PathBuf, Lock)>,
    ) -> Membership {
        let url = normal_url(&server.config.store);
        let report = BucketReport {
            url,
            id: None,
            evidence: Evidence::Empty,
            former_url: None,
            endpoint: server.store.endpoint(),
            challenge: None,
        };
        let locked = note_path.clone().filter(|(_, lock)| lock.initialized()).map(|it| it.0);
        let is_note_unread = locked.is_none();
        let last_note = OptionFuture::from(locked.map(DirectoryNote::read)).await.flatten();
        let (refusals, signing, is_signed, noting) = Default::default();
        let mut membership = Membership {
            server,
            network,
            report,
            refusals,
            signing,
            is_signed,
            note_path,
            is_note_unread,
            last_note,
            noting,
        };
        membership.look().await;
        membership
    }

    pub fn report(&self) -> BucketReport {
        self.report.clone()
    }

    pub fn has_challenge(&self) -> bool {
        self.report.challenge.is_some()
    }

    /// A challenge serves one attempt to register, since replication would in time carry it anywhere.
    pub fn drop_challenge(&mut self) {
        if let Some(challenge) = self.report.challenge.take() {
            let (store, background) = (self.server.store.clone(), &self.server.threads.background);
            background.spawn(async move { forget_challenge(&store, challenge).await });
        }
    }

    pub fn admitted(&mut self) {
        (self.report.evidence, self.refusals) = (Evidence::Admitted, 0);
        self.report.former_url = None;
        self.keep_note();
        if !std::mem::replace(&mut self.is_signed, true) {
            let (server, id) = (self.server.clone(), self.report.id.clone());
            let signing = async move {
                let Server { store, config, .. } = &*server;
                let new = Label::new(store, normal_url(&config.store));
                // If the label has just been lost, the leader still knows it by this id.
                let blank = Label { id: id.unwrap_or(new.id), ..new };
                revise_label(store, |label| signed(label.unwrap_or(blank.clone()), config)).await
            };
            self.signing = Some(AbortOnDropHandle::new(tokio::spawn(signing)));
        }
    }

    /// Takes in the floors of the run before, if they are of this bucket, and notes this run's.
    fn keep_note(&mut self) {
        let (store, BucketReport { url, id, .. }) = (&self.server.store, &self.report);
        let (last, Some(id)) = (self.last_note.take(), id.clone()) else { return };
        take_in_floors(last, url, &id, store);
        if let (None, Some((path, lock))) = (&self.noting, self.note_path.clone()) {
            let (url, store, is_unread) = (url.clone(), store.clone(), self.is_note_unread);
            let noting = async move {
                lock.wait().await;
                if is_unread {
                    take_in_floors(DirectoryNote::read(path.clone()).await, &url, &id, &store);
                }
                DirectoryNote::keep_writing(path, url, id, store).await;
            };
            self.noting = Some(AbortOnDropHandle::new(tokio::spawn(noting)));
        }
    }

    /// Does what the objection calls for, before the next attempt to register.
    pub async fn meet(&mut self, objection: Objection) -> Result<(), WrongBucket> {
        let Server { store, config, .. } = &*self.server;
        let is_serving = self.report.evidence == Evidence::Admitted;
        match objection {
            Objection::Early => return Ok(()),
            Objection::Unproven => {
                self.report.challenge = Some(write_challenge(store).await);
                return Ok(());
            }
            Objection::Unlabelled { id } => {
                let blank = Label::new(store, self.report.url.clone());
                let new = signed(Label { id: id.unwrap_or(blank.id.clone()), ..blank }, config);
                revise_label(store, |label| label.unwrap_or(new.clone())).await;
            }
            Objection::Wrong { why } if is_serving => {
                if std::mem::replace(&mut self.refusals, 1) == 0 {
                    tracing::error!("{}", WrongBucket(why));
                }
                // A lost label may have been replaced since it was read.
                if let Ok(Some(label)) = timeout(LOOK_LIMIT, read_label(store)).await {
                    self.report.id = Some(label.id);
                }
                return Ok(());
            }
            Objection::Wrong { why } if self.refusals == MOST_RETRIES => {
                return Err(WrongBucket(why));
            }
            Objection::Wrong { .. } => {
                sleep(REFUSAL_PAUSE * self.refusals).await;
                self.refusals += 1;
            }
        }
        self.look().await;
        Ok(())
    }

    async fn look(&mut self) {
        let label = read_label(&self.server.store).await;
        if self.report.evidence != Evidence::Admitted {
            self.report.evidence = self.weigh(label.as_ref()).await;
        }
        let BucketReport { url, evidence, former_url, .. } = &mut self.report;
        let last_url = self.last_note.as_ref().map(|note| note.url.clone());
        *former_url = last_url.filter(|last| last != url || *evidence == Evidence::Empty);
        let config = &self.server.config;
        self.is_signed = label.as_ref().is_some_and(|it| signed(it.clone(), config) == *it);
        self.report.id = label.map(|label| label.id);
    }

    async fn weigh(&self, label: Option<&Label>) -> Evidence {
        match label {
            None if has_indexes(&self.server.store).await => Evidence::InUse,
            None => Evidence::Empty,
            Some(label) => match self.other_owner(label).await {
                Some(owner) => Evidence::Foreign(owner),
                None if label.url != self.report.url => Evidence::CopyOf(label.url.clone()),
                None => Evidence::InUse,
            },
        }
    }

    /// A cluster is known by its name, or for want of one by its controllers' URLs.
    async fn other_owner(&self, label: &Label) -> Option<String> {
        let config = &self.server.config;
        if let Some(name) = &label.name {
            return (label.name != config.cluster).then(|| format!("the cluster named {name}"));
        }
        if config.controller.urls().iter().any(|url| label.controllers.contains(url)) {
            return None;
        }
        for url in label.controllers.iter().rev() {
            if !self.is_vacated(url).await {
                return Some(format!("the cluster whose controller is {url}"));
            }
        }
        None
    }

    /// Whether `url` is a port of this machine on which nothing listens. A cluster on one machine
    /// may have other ports in each run.
    async fn is_vacated(&self, url: &str) -> bool {
        let uri = url.parse::<Uri>().ok();
        let Some(authority) = uri.as_ref().and_then(Uri::authority) else { return false };
        let host = authority.host().trim_matches(['[', ']']);
        let connect = timeout(CONNECT_LIMIT, self.network.connect(authority.as_str()));
        (host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
            && matches!(connect.await, Ok(Err(_)))
    }
}

fn take_in_floors(note: Option<DirectoryNote>, url: &str, id: &str, store: &Store) {
    let note = note.filter(|it| it.url == url && it.id == id);
    for (tenant, floor) in note.into_iter().flat_map(|note| note.floors) {
        store.floors().recall(&tenant, floor);
    }
}

/// Adds what a server with these settings knows its cluster by.
fn signed(mut label: Label, config: &Config) -> Label {
    for url in config.controller.urls().iter().take(MOST_CONTROLLERS) {
        if !label.controllers.contains(url) {
            label.controllers.push(url.clone());
        }
    }
    label.controllers.drain(..label.controllers.len().saturating_sub(MOST_CONTROLLERS));
    Label { name: config.cluster.clone().or(label.name), ..label }
}

async fn has_indexes(store: &Store) -> bool {
    loop {
        match census(store).await {
            Ok(names) => return !names.is_empty(),
            Err(why) => tracing::warn!(%why, "cannot list the bucket's indexes"),
        }
        sleep(LISTING_RETRY).await;
    }
}
