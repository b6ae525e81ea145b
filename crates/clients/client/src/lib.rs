//! Tidewell's client: exact pages at a log position, and a log that survives its server.
//!
//! ```no_run
//! use tidewell_client::{Client, ClientOptions, WriterOptions};
//! use tidewell_protocol::http::CreateTenant;
//! use tidewell_types::{Change, Entry, Lsn, PageNo};
//!
//! # async fn example() -> Result<(), tidewell_types::Error> {
//! let client = Client::new("http://127.0.0.1:7400", ClientOptions::default())?;
//! let tenant = client.create_tenant(&"shop".parse()?, &CreateTenant::default()).await?;
//!
//! let writer = tenant.open_writer(WriterOptions::default()).await?;
//! let hello = Change::Patch { offset: 0, data: b"hello" };
//! writer.append(&Entry { lsn: Lsn(10), changes: vec![(PageNo(7), hello)] }).await?;
//!
//! // Ingested means readable.
//! let position = writer.wait_ingested(Lsn(10)).await?;
//! let page = tenant.read_page(position, PageNo(7)).await?;
//! assert!(page.bytes.starts_with(b"hello"));
//!
//! // Only durable means saved.
//! writer.flush().await?;
//! # Ok(()) }
//! ```
//!
//! A [`Client`] talks to the controller and hands out [`Tenant`] handles. A handle reads pages,
//! opens a [`LogWriter`] and makes the operator's calls, all at the tenant's owner, which it finds
//! again after a crash or a move. Under them lies the pipelined [`Connection`].
//!
//! A client does not add to a server's overload. It keeps a window of reads in flight on each
//! connection, sends new reads before old ones, and has a retry budget for each server. These only
//! delay a read, which fails no sooner than its deadline.
//!
//! Every future here may be dropped at any point. Background tasks start when they are first
//! needed, on the Tokio runtime of the call that needs them. For the highest rates, give each
//! thread a current-thread runtime and a `Client` of its own: clients share nothing. To serve
//! many users on few sockets, give each a [session](Client::session) of one client instead.

mod adaptive_lifo;
mod attempts;
mod backoff;
mod changed_pages;
mod changes;
mod client;
mod connection;
mod controllers;
mod generation_floor;
mod http;
mod lists;
mod liveness;
mod operator;
mod options;
mod pool;
mod read;
mod retry_budget;
mod route_check;
mod router;
mod routes;
mod tenant;
mod token_groups;
mod writer;

pub use changes::DeleteOptions;
pub use client::Client;
pub use connection::{Connection, ConnectionError};
pub use options::{ClientOptions, ReadConnections};
pub use read::{Batch, PageRead, Position, ReadError};
pub use route_check::RouteCheck;
pub use tenant::Tenant;
pub use tidewell_auth::{Credentials, Token, trusting};
pub use writer::{
    LargeEntry, LogBudget, LogWriter, OnProgress, Progress, WriteLock, WriterOptions,
};
