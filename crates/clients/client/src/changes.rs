//! Branches, deletes, undeletes and restores tenants.
//!
//! A call sends its request again after a retryable error. All of its requests name the same
//! incarnation or version, so that none can act on what has become of the name since.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use reqwest::Method;
use serde::Serialize;
use tidewell_protocol::http::{
    Branch, BranchInfo, Deleted, DeletedTenant, NameVersion, Point, Precondition, Restore,
    TenantState, Undelete,
};
use tidewell_types::{Error, ErrorCode, ServerId, TenantName};
use tokio::time::Instant;

use crate::client::Client;
use crate::http::Call;
use crate::tenant::Context;

/// How a tenant is deleted.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeleteOptions {
    /// Removes its data now, with no grace period. That also ends the grace of a deleted tenant.
    pub purge: bool,
    /// Deletes it even if its index is `corrupt`, or its owner cannot flush.
    pub force: bool,
}

impl Client {
    /// Makes `child` a tenant that has the history of `parent` up to `point`, and copies no data.
    /// It succeeds too if `child` is such a branch already. With a `server`, it is pinned there.
    pub async fn branch_tenant(
        &self,
        parent: &TenantName,
        child: &TenantName,
        point: Point,
        server: Option<ServerId>,
    ) -> Result<TenantState, Error> {
        let (lsn, unix_ms) = point.fields();
        let mut branch = Branch { parent: parent.clone(), incarnation: None, lsn, unix_ms, server };
        // Every attempt must name the same position, or a repeat would meet a `conflict`.
        if point == Point::Newest {
            let flushed = self.tenant(parent).flush().await?;
            (branch.incarnation, branch.lsn) =
                (Some(flushed.incarnation), Some(flushed.durable_lsn));
        }
        let call =
            Call::new(Method::POST, format!("/v1/tenants/{child}/branch")).with_body(&branch);
        let state = self.ask_controller(call).await;
        state.inspect(|_| self.context.router.whereabouts(child).forget_owner())
    }

    /// Every branch whose server answers, with its parent.
    pub async fn branches(&self) -> Result<Vec<BranchInfo>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/branches")).await
    }

    /// Takes a tenant back to a position or a time, and copies no data. The result is a new
    /// incarnation, so earlier handles do not reach it.
    pub async fn restore_tenant_to(
        &self,
        name: &TenantName,
        point: Point,
    ) -> Result<TenantState, Error> {
        let (lsn, unix_ms) = point.fields();
        self.replace(name, "restore", &Restore { lsn, unix_ms, ..Restore::default() }).await
    }

    /// Brings back the state that a tenant's last restore replaced, within the grace period. That is
    /// a restore too, so a second call undoes the first.
    pub async fn undo_restore(&self, name: &TenantName) -> Result<TenantState, Error> {
        self.replace(name, "restore", &Restore { undo: true, ..Restore::default() }).await
    }

    /// Deletes a tenant. Its data stays for the controller's grace period, within which
    /// [`Client::undelete_tenant`] brings it back.
    ///
    /// After a retryable error the tenant may or may not be deleted, so repeat the call.
    /// After success, and after `no_such_tenant` too, no earlier creation can still take effect.
    pub async fn delete_tenant(&self, name: &TenantName) -> Result<(), Error> {
        self.delete_tenant_with(name, DeleteOptions::default()).await.map(drop)
    }

    /// Deletes a tenant and its data for good, even if it has been deleted already.
    pub async fn purge_tenant(&self, name: &TenantName) -> Result<(), Error> {
        self.delete_tenant_with(name, DeleteOptions { purge: true, force: false }).await.map(drop)
    }

    /// Deletes a tenant even if its index cannot be read, which [`Client::delete_tenant`] refuses
    /// as `corrupt`.
    pub async fn force_delete_tenant(&self, name: &TenantName) -> Result<(), Error> {
        self.delete_tenant_with(name, DeleteOptions { purge: false, force: true }).await.map(drop)
    }

    /// Deletes a tenant, and tells what has been kept of it unless that answer was lost.
    pub async fn delete_tenant_with(
        &self,
        name: &TenantName,
        DeleteOptions { purge, force }: DeleteOptions,
    ) -> Result<Deleted, Error> {
        let Context { router, backoff, .. } = &self.context;
        let whereabouts = router.whereabouts(name);
        let meant = OnceLock::new();
        let attempts = AtomicU32::new(0);
        let is_known_to_exist = AtomicBool::new(false);
        let attempt = || async {
            attempts.fetch_add(1, Relaxed);
            // Incarnation 0 matches no live tenant. An unconfirmed route may name an earlier one.
            if meant.get().is_none()
                && router.look_up(&whereabouts).await.is_ok()
                && let (Some(owner), true) = whereabouts.last_answer()
            {
                meant.get_or_init(|| format!("incarnation={}", owner.route.incarnation));
            }
            // The route of a tenant that fits on no server may never be confirmed.
            if meant.get().is_none() && is_known_to_exist.load(Relaxed) {
                let present = self.version_of(name).await?;
                meant.get_or_init(|| present.precondition.to_query());
            }
            let named = meant.get().map_or("incarnation=0", String::as_str);
            let purge = if purge { "&purge=true" } else { "" };
            let force = if force { "&force=true" } else { "" };
            let path = format!("/v1/tenants/{name}?{named}{purge}{force}");
            match router.controllers.ask::<Deleted>(&Call::new(Method::DELETE, path)).await {
                Err(error) if error.code == ErrorCode::Conflict && meant.get().is_none() => {
                    is_known_to_exist.store(true, Relaxed);
                    Err(Error::unavailable(error.message))
                }
                outcome => outcome,
            }
        };
        let deadline = Instant::now() + self.context.work_deadline;
        let deleted = match backoff.retry(&router.controllers.name, deadline, attempt).await {
            // An earlier attempt may have succeeded and lost its answer, if there was a tenant.
            Err(error)
                if error.code == ErrorCode::NoSuchTenant
                    && attempts.into_inner() > 1
                    && meant.get().is_some() =>
            {
                let tenant = name.clone();
                Deleted { tenant, deleted: true, retired_lsn: None, expires_unix_ms: None }
            }
            outcome => outcome?,
        };
        whereabouts.forget_owner();
        Ok(deleted)
    }

    /// The deleted tenants that are within their grace period.
    pub async fn deleted_tenants(&self) -> Result<Vec<DeletedTenant>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/deleted-tenants")).await
    }

    /// Brings a deleted tenant back as a new incarnation, so earlier handles do not reach it.
    pub async fn undelete_tenant(&self, name: &TenantName) -> Result<TenantState, Error> {
        self.undelete_tenant_with(name, Undelete::default()).await
    }

    /// Brings back one of the states that [`Client::deleted_tenants`] lists for a name.
    pub async fn undelete_tenant_with(
        &self,
        name: &TenantName,
        undelete: Undelete,
    ) -> Result<TenantState, Error> {
        self.replace(name, "undelete", &undelete).await
    }

    /// Replaces whatever the name has with a copy of the tenant in `from`, which
    /// [`Restore::from`] describes. It waits for as long as the controller says that the copying
    /// goes on. The result is a new incarnation, so earlier handles do not reach it.
    pub async fn restore_tenant(
        &self,
        name: &TenantName,
        from: &str,
        force: bool,
    ) -> Result<TenantState, Error> {
        let restore = Restore { from: Some(from.into()), force, ..Restore::default() };
        self.replace(name, "restore", &restore).await
    }

    async fn replace(
        &self,
        name: &TenantName,
        verb: &str,
        body: &impl Serialize,
    ) -> Result<TenantState, Error> {
        let Context { router, backoff, .. } = &self.context;
        let mut named: Precondition = self.version_of(name).await?.precondition;
        let mut attempts = 0;
        loop {
            let path = format!("/v1/tenants/{name}/{verb}?{}", named.to_query());
            let call = Call::new(Method::POST, path).with_body(body);
            let attempt = || {
                attempts += 1;
                router.controllers.ask(&call)
            };
            let deadline = self.context.deadline_of(&call);
            let error = match backoff.retry(&router.controllers.name, deadline, attempt).await {
                Err(why) if why.code.is_retryable() || why.code == ErrorCode::Conflict => why,
                outcome => return outcome.inspect(|_| router.whereabouts(name).forget_owner()),
            };
            let present = match self.version_of(name).await {
                Ok(present) => present,
                Err(_) if attempts == 1 || error.code.is_retryable() => return Err(error),
                Err(unknown) => return Err(unknown),
            };
            if present.precondition == named {
                if !(present.is_changing && error.code.is_retryable()) {
                    return Err(error);
                }
            } else if named.etag.is_some() && present.precondition.etag.is_some() {
                // A forced change that was interrupted leaves the name corrupt, with another ETag.
                named = present.precondition;
            } else if attempts == 1 {
                return Err(error);
            } else {
                // An earlier attempt may have succeeded, so a `conflict` would be misleading.
                return Err(Error::unavailable(format!(
                    "the {verb} of {name} was interrupted, and has probably been made, since the \
                     name has changed; look at the tenant before you repeat it"
                )));
            }
        }
    }

    async fn version_of(&self, name: &TenantName) -> Result<NameVersion, Error> {
        self.ask_controller(Call::new(Method::GET, format!("/v1/tenants/{name}/version"))).await
    }
}
