//! Keeps the records as JSON in one `redb` file, which it locks against other processes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use tidewell_types::ServerId;

use crate::lease::Lease;
use crate::records::Records;
use crate::storage::{Standing, Storage, StorageError};

const TENANTS: TableDefinition<&str, &[u8]> = TableDefinition::new("tenants");
const SERVERS: TableDefinition<u32, &[u8]> = TableDefinition::new("servers");

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// The storage of a controller on one machine.
pub struct Embedded {
    path: PathBuf,
    database: Arc<Database>,
}

impl Embedded {
    /// Opens the database in `dir`, making both if need be.
    pub fn open(dir: &Path) -> Result<Embedded, StorageError> {
        let path = dir.join("placement.redb");
        fs::create_dir_all(dir).map_err(|why| failed(&path, why))?;
        let database = Database::create(&path).map_err(|why| match why {
            DatabaseError::DatabaseAlreadyOpen => StorageError::InUse(dir.into()),
            why => failed(&path, why),
        })?;
        // Saving nothing makes the tables.
        save(&database, &Records::default()).map_err(|why| failed(&path, why))?;
        File::open(dir).and_then(|dir| dir.sync_all()).map_err(|why| failed(&path, why))?;
        Ok(Embedded { path, database: Arc::new(database) })
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, Cause> + Send + 'static,
    ) -> Result<T, StorageError> {
        let database = self.database.clone();
        let done = tokio::task::spawn_blocking(move || work(&database)).await;
        done.unwrap_or_else(|why| Err(why.into())).map_err(|why| failed(&self.path, why))
    }
}

#[async_trait]
impl Storage for Embedded {
    /// The lock on the file has decided that already.
    async fn campaign(&mut self, _: &str) -> Result<Standing, StorageError> {
        Ok(Standing::Leader(Lease::ENDLESS))
    }

    async fn resign(&mut self) {}

    async fn load(&mut self) -> Result<Records, StorageError> {
        self.blocking(load).await
    }

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        self.blocking(move |database| save(database, &records)).await
    }
}

fn load(database: &Database) -> Result<Records, Cause> {
    let transaction = database.begin_read()?;
    let mut records = Records::default();
    for row in transaction.open_table(TENANTS)?.iter()? {
        let (name, record) = row?;
        records.tenants.push((name.value().parse()?, serde_json::from_slice(record.value())?));
    }
    for row in transaction.open_table(SERVERS)?.iter()? {
        let (id, record) = row?;
        records.servers.push((ServerId(id.value()), serde_json::from_slice(record.value())?));
    }
    Ok(records)
}

fn save(database: &Database, records: &Records) -> Result<(), Cause> {
    let transaction = database.begin_write()?;
    {
        let mut tenants = transaction.open_table(TENANTS)?;
        for (name, record) in &records.tenants {
            tenants.insert(name.as_str(), serde_json::to_vec(record)?.as_slice())?;
        }
        let mut servers = transaction.open_table(SERVERS)?;
        for (id, record) in &records.servers {
            servers.insert(id.0, serde_json::to_vec(record)?.as_slice())?;
        }
    }
    Ok(transaction.commit()?)
}

fn failed(path: &Path, why: impl Into<Cause>) -> StorageError {
    StorageError::Failed { location: path.display().to_string(), why: why.into() }
}
