//! Creates, branches, resets, deletes, undeletes and restores tenants.
//!
//! A call reads the name's version once, and sends its request again after a retryable error. All of
//! its requests name that version and its cluster, so that none can act on what has become of the name
//! since, or on another cluster that has taken over the address.

use std::mem;

use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_protocol::http::{
    Branch, CreateTenant, Deleted, NameVersion, Point, Reset, Restore, TenantState, Undelete,
};
use tidewell_types::{Error, ErrorCode, Incarnation, ServerId, TenantName};
use tokio::time::Instant;

use crate::attempts::{Attempts, Target};
use crate::client::Client;
use crate::http::Call;
use crate::tenant::{Context, Tenant};

/// How a tenant is deleted.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeleteOptions {
    /// Removes its data now, with no grace period. If the name's last tenant has been deleted, this
    /// ends the grace of that tenant, and of no earlier one.
    pub purge: bool,
    /// Deletes it even if its index is `corrupt`, or its owner cannot flush.
    pub force: bool,
}

/// A kind of change to a name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verb {
    Create,
    Branch,
    Reset,
    Delete,
    Undelete,
    Restore,
}

impl Verb {
    fn call(self, name: &TenantName, query: &str) -> Call {
        let (method, suffix) = match self {
            Verb::Create => (Method::PUT, ""),
            Verb::Branch => (Method::POST, "/branch"),
            Verb::Reset => (Method::POST, "/reset"),
            Verb::Delete => (Method::DELETE, ""),
            Verb::Undelete => (Method::POST, "/undelete"),
            Verb::Restore => (Method::POST, "/restore"),
        };
        Call::new(method, format!("/v1/tenants/{name}{suffix}?{query}"))
    }

    /// Such a change replaces nothing, so it means the same at any version.
    fn is_creation(self) -> bool {
        matches!(self, Verb::Create | Verb::Branch)
    }
}

impl Client {
    /// Creates a tenant unless it exists, and returns a handle to it. A tenant that exists with
    /// other settings is a `conflict`.
    pub async fn create_tenant(
        &self,
        name: &TenantName,
        create: &CreateTenant,
    ) -> Result<Tenant, Error> {
        self.make_tenant(name, Verb::Create, create).await?;
        let tenant = self.tenant(name);
        let lost = |why| Error::unavailable(format!("{name} was created, but then: {why}"));
        tenant.route().await.map_err(lost)?;
        Ok(tenant)
    }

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
        if point != Point::Newest {
            let options =
                format!("&parent_incarnation={}", self.incarnation_to_branch(parent).await?);
            return self.make_tenant_with(child, Verb::Branch, &options, &branch).await;
        }
        // Unlike a position in the body, this one moves on if the parent's horizon passes it.
        let TenantState { incarnation, durable_lsn: end, .. } = self.tenant(parent).flush().await?;
        branch.incarnation = Some(incarnation);
        let options = format!("&parent_incarnation={incarnation}&parent_lsn={end}");
        let state = self.make_tenant_with(child, Verb::Branch, &options, &branch).await?;
        // Such a request also accepts an older branch, which lacks acknowledged WAL.
        match state.source.as_ref().is_some_and(|it| it.lsn >= end) {
            true => Ok(state),
            false => Err(Error::conflict(format!(
                "tenant {child} exists, and is not a branch of {parent} at {end}"
            ))),
        }
    }

    /// The incarnation that `parent` has now. If it has none that can be branched, this is 0, which
    /// no tenant ever has. The request is then still sent, since it may find its branch made.
    async fn incarnation_to_branch(&self, parent: &TenantName) -> Result<Incarnation, Error> {
        let deadline = Instant::now() + self.context.work_deadline;
        match self.tenant(parent).confirmed_owner(deadline).await {
            Ok(owner) => Ok(owner.route.incarnation),
            Err(why) if matches!(why.code, ErrorCode::NoSuchTenant | ErrorCode::Corrupt) => {
                Ok(Incarnation(0))
            }
            Err(why) => Err(why),
        }
    }

    /// Makes a branch anew at the end of its parent's log, or of the tenant that `parent` names. It keeps
    /// its id and its settings, and is a new incarnation. Its former state is kept as after a deletion.
    pub async fn reset_tenant(
        &self,
        name: &TenantName,
        parent: Option<TenantName>,
    ) -> Result<TenantState, Error> {
        self.make_tenant(name, Verb::Reset, &Reset { parent }).await
    }

    /// Takes a tenant back to a position or a time, and copies no data. The result is a new
    /// incarnation, so earlier handles do not reach it.
    pub async fn restore_tenant_to(
        &self,
        name: &TenantName,
        point: Point,
    ) -> Result<TenantState, Error> {
        let (lsn, unix_ms) = point.fields();
        self.make_tenant(name, Verb::Restore, &Restore { lsn, unix_ms, ..Restore::default() }).await
    }

    /// Brings back the state that a tenant's last restore replaced, within the grace period. That is
    /// a restore too, so a second call undoes the first.
    pub async fn undo_restore(&self, name: &TenantName) -> Result<TenantState, Error> {
        self.make_tenant(name, Verb::Restore, &Restore { undo: true, ..Restore::default() }).await
    }

    /// Deletes a tenant. Its data stays for the controller's grace period, within which
    /// [`Client::undelete_tenant`] brings it back.
    ///
    /// After a retryable error the tenant may or may not be deleted. Another call means whichever
    /// tenant has the name by then.
    /// After success, and after `no_such_tenant` too, no earlier creation can still take effect.
    pub async fn delete_tenant(&self, name: &TenantName) -> Result<(), Error> {
        self.delete_tenant_with(name, DeleteOptions::default()).await.map(drop)
    }

    /// Deletes the name's last tenant and its data for good, even if it has been deleted already.
    pub async fn purge_tenant(&self, name: &TenantName) -> Result<(), Error> {
        self.delete_tenant_with(name, DeleteOptions { purge: true, force: false }).await.map(drop)
    }

    /// Purges one of the incarnations that [`Client::deleted_tenants`] lists for a name, with the
    /// earlier incarnations of the same tenant. Only this reaches a tenant whose name was used again.
    pub async fn purge_incarnation(
        &self,
        name: &TenantName,
        incarnation: Incarnation,
    ) -> Result<Deleted, Error> {
        self.delete(name, &format!("&purge=true&incarnation={incarnation}")).await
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
        let purge = if purge { "&purge=true" } else { "" };
        let force = if force { "&force=true" } else { "" };
        self.delete(name, &format!("{purge}{force}")).await
    }

    async fn delete(&self, name: &TenantName, options: &str) -> Result<Deleted, Error> {
        let call = |named: &str| Verb::Delete.call(name, &format!("{named}{options}"));
        let tenant = name.clone();
        let gone = Deleted { tenant, deleted: true, retired_lsn: None, expires_unix_ms: None };
        let deleted = self.change(name, Verb::Delete, call, Some(gone)).await?;
        self.context.router.whereabouts(name).forget_owner();
        Ok(deleted)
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
        self.make_tenant(name, Verb::Undelete, &undelete).await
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
        self.make_tenant(name, Verb::Restore, &restore).await
    }

    /// Makes a change that leaves the name with a tenant.
    async fn make_tenant(
        &self,
        name: &TenantName,
        verb: Verb,
        body: &impl Serialize,
    ) -> Result<TenantState, Error> {
        self.make_tenant_with(name, verb, "", body).await
    }

    /// The same, with more parameters at the end of the query.
    async fn make_tenant_with(
        &self,
        name: &TenantName,
        verb: Verb,
        options: &str,
        body: &impl Serialize,
    ) -> Result<TenantState, Error> {
        let call = |named: &str| verb.call(name, &format!("{named}{options}")).with_body(body);
        let state: TenantState = self.change(name, verb, call, None).await?;
        let whereabouts = self.context.router.whereabouts(name);
        // The handles of a tenant that existed already need its route while no controller answers.
        if whereabouts.owner().is_none_or(|owner| owner.route.incarnation != state.incarnation) {
            whereabouts.forget_owner();
        }
        Ok(state)
    }

    /// Reads the name's version, and has the request that `call` makes of its query carried out.
    /// A change that wants the tenant gone gives its answer for that case as `if_gone`.
    async fn change<T: DeserializeOwned>(
        &self,
        name: &TenantName,
        verb: Verb,
        call: impl Fn(&str) -> Call,
        if_gone: Option<T>,
    ) -> Result<T, Error> {
        let Context { router, backoff, work_deadline, .. } = &self.context;
        let mut deadline = Instant::now() + *work_deadline;
        // A restore that is under way may have read an earlier run of the backup.
        let purpose = if verb == Verb::Restore { "&for_restore=true" } else { "" };
        let NameVersion { precondition: mut named, cluster, ticket, .. } =
            self.version_of(name, verb, purpose, deadline).await?;
        let cluster = &format!("&cluster={cluster}");
        let ticket = &ticket.map_or_else(String::new, |ticket| format!("&ticket={ticket}"));
        let present =
            || self.version_of(name, verb, cluster, Instant::now() + self.context.deadline);
        let attempts = Attempts::default();
        let error = loop {
            let call = call(&(named.to_query() + cluster + ticket));
            let attempt = || attempts.make(router.controllers.ask(&call));
            let error = match backoff.retry(&router.controllers.name, deadline, attempt).await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if verb.is_creation() && error.code == ErrorCode::Conflict && !attempts.is_in_doubt() {
                // If another change has taken the version, no attempt so far can ever take effect.
                let newer = self.version_of(name, verb, cluster, deadline).await?.precondition;
                if mem::replace(&mut named, newer) == named {
                    break error;
                }
            } else if verb == Verb::Restore
                && error.code.is_retryable()
                && present().await.is_ok_and(|it| it.precondition == named && it.is_changing)
            {
                // The copying of a backup takes as long as the tenant is large.
                deadline = Instant::now() + *work_deadline;
            } else {
                break error;
            }
        };
        let wanted = if_gone.filter(|_| error.code == ErrorCode::NoSuchTenant);
        let inquiry = async {
            // The version is the child's, so it does not show that the parent's refusal will last.
            if matches!(verb, Verb::Branch | Verb::Reset) {
                return Ok(Target::Changed);
            }
            let present = present().await?;
            Ok(match present.precondition == named && !present.is_changing {
                true => Target::Unchanged,
                false => wanted.map_or(Target::Changed, Target::AsWanted),
            })
        };
        attempts.conclude(name, error, inquiry).await
    }

    async fn version_of(
        &self,
        name: &TenantName,
        verb: Verb,
        options: &str,
        deadline: Instant,
    ) -> Result<NameVersion, Error> {
        let Context { router, backoff, .. } = &self.context;
        let query = format!("?for_creation={}{options}", verb.is_creation());
        let call = Call::new(Method::GET, format!("/v1/tenants/{name}/version{query}"));
        backoff.retry(&router.controllers.name, deadline, || router.controllers.ask(&call)).await
    }
}
