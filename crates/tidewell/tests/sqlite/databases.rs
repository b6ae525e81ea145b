//! What the tests of SQLite add to the rig.

use std::time::UNIX_EPOCH;

use tidewell_client::{Tenant, WriterOptions};
use tidewell_types::{Change, Entry, Lsn, PageNo};

use crate::rig::{Rig, eventually};
use crate::shell::{PATIENCE, Shell};

impl Rig {
    /// Its servers save log only when asked, so that a test decides what is durable.
    pub async fn for_sqlite(servers: u32) -> Rig {
        Rig::launch(servers, false).await
    }

    /// One server, with tokens and TLS.
    pub async fn secure() -> Rig {
        Rig::launch(1, true).await
    }

    async fn launch(servers: u32, secure: bool) -> Rig {
        let rig = Rig::start_with(servers, |options| {
            (options.memory_mb, options.disk_mb) = (Some(1024), Some(512));
            options.secure = secure;
            options.controller.args.push("--second-purge-ms=1000".into());
            for server in &mut options.servers {
                server.args.push("--max-undurable-seconds=1000000".into());
            }
        });
        let mut rig = rig.await;
        rig.client = rig.client.with_deadline(PATIENCE);
        rig
    }

    pub async fn open(&self, name: &str) -> Shell {
        Shell::open(&self.cluster.url(), name).await.unwrap()
    }

    /// Opens a tenant with a `timeout` that a busy machine can miss.
    pub async fn open_hasty(&self, tenant: &str, seconds: u32) -> Shell {
        let (name, mut shell) = (format!("{tenant}?timeout={seconds}"), None);
        let opens = async || {
            shell = Shell::open(&self.cluster.url(), &name).await.ok();
            shell.is_some()
        };
        eventually("the tenant was opened", opens).await;
        shell.unwrap()
    }

    pub async fn local(&self, name: &str) -> Shell {
        Shell::local(&self.dir.path().join(name)).await
    }

    /// Opens a plain file, with `tenant` attached under its own name.
    pub async fn attach_to_file(&self, tenant: &str) -> Shell {
        let path = self.dir.path().join("main.db");
        let mut shell = Shell::local_with_extension(&self.cluster.url(), &path).await;
        // Newer shells would otherwise ignore `journal_mode=OFF`.
        shell.ok(".dbconfig defensive off").await;
        shell.ok(&format!("ATTACH 'file:{tenant}?vfs=tidewell' AS {tenant};")).await;
        shell
    }

    /// Appends the entry by which earlier versions took the write lock. Stored tenants have such entries.
    pub async fn append_old_lock(&self, name: &str, lsn: u64) {
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.append_stamp(name, lsn, &[now_ms, 600_000, lsn]).await;
    }

    /// Appends only a stamp, as a writer that dies before it asks for a flush.
    pub async fn append_stamp(&self, name: &str, lsn: u64, last_fields: &[u64]) {
        self.append_stamped(name, lsn, last_fields, Vec::new()).await;
    }

    /// Sets `user_version` to 2 as a writer that dies before it asks for a flush.
    pub async fn commit_unsaved(&self, name: &str) {
        let lsn = self.tenant(name).marks().await.unwrap().ingested.lsn.0 + 100;
        let version = (PageNo(1), Change::Patch { offset: 63, data: vec![2] });
        self.append_stamped(name, lsn, &[0], vec![version]).await;
    }

    async fn append_stamped(
        &self,
        name: &str,
        lsn: u64,
        last_fields: &[u64],
        mut changes: Vec<(PageNo, Change<Vec<u8>>)>,
    ) {
        let fields = [&[7, lsn], last_fields].concat().into_iter().flat_map(u64::to_le_bytes);
        let data = Vec::from_iter(b"TWSQLite".iter().copied().chain(fields));
        changes.push((PageNo(0), Change::Patch { offset: 0, data }));
        let writer = self.tenant(name).open_writer(WriterOptions::default()).await.unwrap();
        writer.append(&Entry { lsn: Lsn(lsn), changes }).await.unwrap();
        writer.wait_ingested(Lsn(lsn)).await.unwrap();
    }

    pub fn tenant(&self, name: &str) -> Tenant {
        self.client.tenant(&name.parse().unwrap())
    }
}
