//! What all the databases of a process share: a thread, one client for each cluster, and spare caches.
//!
//! An open database has a session of that client, and no thread or socket of its own.

use std::collections::HashMap;
use std::path::{self, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{fs, process};

use tidewell_auth::trusting;
use tidewell_client::{Client, ClientOptions};
use tidewell_types::Error;

use crate::address::Address;
use crate::runtime::Runtime;
use crate::spare_caches::SpareCaches;
use crate::tokens::TokenFiles;

/// Any statement can name a new cluster. A client that is forgotten lives on in its sessions.
const MOST_CLIENTS: usize = 64;

pub struct Process {
    /// Its thread resends log and renews locks while the callers are elsewhere.
    pub runtime: Runtime,
    pub token_files: TokenFiles,
    pub spare_caches: SpareCaches,
    clients: Mutex<HashMap<Cluster, Client>>,
}

#[derive(PartialEq, Eq, Hash)]
struct Cluster {
    url: String,
    tls_ca: Option<PathBuf>,
    /// A database must not trust an authority that was removed from the file before it was opened.
    authorities: Option<Vec<u8>>,
}

impl Process {
    pub fn start(on_thread_start: fn()) -> Result<Process, Error> {
        let runtime = Runtime::start(on_thread_start)?;
        Ok(Process {
            runtime,
            token_files: TokenFiles::default(),
            spare_caches: SpareCaches::default(),
            clients: Mutex::default(),
        })
    }

    /// The client for the cluster of an address. It has no token.
    pub fn client(&self, address: &Address) -> Result<Client, Error> {
        let tls_ca = address.tls_ca.as_deref();
        let network = tls_ca.map(trusting).transpose().map_err(Error::invalid)?;
        let cluster = Cluster {
            url: address.url.clone(),
            tls_ca: tls_ca.map(|file| path::absolute(file).unwrap_or_else(|_| file.into())),
            authorities: tls_ca.and_then(|file| fs::read(file).ok()),
        };
        let mut clients = self.clients.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(client) = clients.get(&cluster) {
            return Ok(client.clone());
        }
        let options = ClientOptions {
            seed: process::id().into(),
            network: network.unwrap_or_default(),
            // A snapshot has only durable commits.
            checks_undurable_wal: false,
            ..ClientOptions::default()
        };
        let client = Client::new(&address.url, options)?;
        if clients.len() == MOST_CLIENTS {
            clients.clear();
        }
        clients.insert(cluster, client.clone());
        Ok(client)
    }
}
