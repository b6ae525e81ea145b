//! What the tests of SQLite add to the rig.

use tidewell_client::Tenant;

use crate::rig::Rig;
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

    pub fn tenant(&self, name: &str) -> Tenant {
        self.client.tenant(&name.parse().unwrap())
    }
}
