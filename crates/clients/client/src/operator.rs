//! The operator's calls on one tenant, over HTTP.
//!
//! They go straight to the owner by the cached route, naming incarnation and generation as the
//! controller's redirect would, so they work while the controller is down. Each is safe to repeat.

use std::sync::Arc;

use reqwest::Method;
use serde::de::DeserializeOwned;
use tidewell_protocol::http::{
    CommitInfo, Explanation, LayerInfo, LsnAt, MarkBefore, PinnedIndex, RaiseHorizon, SlowRead,
    TenantState, TenantUsage,
};
use tidewell_types::{
    Error, ErrorCode, Generation, Lsn, Mark, PageNo, TenantSettings, end_of_second_ms,
};
use tokio::time::{Instant, timeout_at};

use crate::attempts::{Attempts, Target};
use crate::http::Call;
use crate::routes::Owner;
use crate::tenant::{Retries, SLOW_CALL, Setback, Tenant};

fn undurable_end(state: &TenantState) -> Option<Lsn> {
    Some(state.ingested_lsn).filter(|&lsn| lsn > state.durable_lsn)
}

impl Tenant {
    /// The tenant's state as its owner sees it.
    pub async fn state(&self) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::GET, "")).await
    }

    /// Saves whatever the server holds. The answer's `durable_lsn` tells how much that was.
    pub async fn flush(&self) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/flush")).await
    }

    /// Saves one history, or fails with `conflict` if the server does not hold it.
    pub async fn flush_through(&self, mark: Mark) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/flush").with_body(&mark)).await
    }

    /// Flushes, makes images at the newest position, and collects what is below the horizon.
    pub async fn compact(&self) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/compact")).await
    }

    /// Drops the tenant's durable layers from its owner's disk and memory.
    pub async fn evict(&self) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/evict")).await
    }

    /// Gives up the history below `lsn`. A lower horizon than the present one changes nothing.
    pub async fn raise_horizon(&self, lsn: Lsn) -> Result<TenantState, Error> {
        let call = self.call(Method::POST, "/horizon").with_body(&RaiseHorizon { lsn });
        let attempts = Attempts::default();
        let inquiry = async {
            let state = self.state().await?;
            Ok(if state.horizon_lsn < lsn { Target::Unchanged } else { Target::AsWanted(state) })
        };
        match self
            .ask_owner_in(&attempts, call, |it: &TenantState| Some(it.generation), undurable_end)
            .await
        {
            Err(error) => attempts.conclude(self.name(), error, inquiry).await,
            raised => raised,
        }
    }

    /// Replaces all of the tenant's settings, at most once, so that it cannot undo a later change.
    /// To change only some of them, use [`Tenant::update_settings`].
    ///
    /// After `unavailable` the settings may or may not have been replaced.
    pub async fn set_settings(&self, settings: TenantSettings) -> Result<TenantState, Error> {
        self.update_settings(|_| Ok(settings)).await
    }

    /// Replaces the tenant's settings with what `update` makes of them, at most once. If another
    /// change comes first, `update` is called again with the newer settings. Its error ends the call.
    ///
    /// `update` should set fields to fixed values: if an answer is lost, the call succeeds once
    /// `update` finds nothing left to change. After `unavailable` the outcome is unknown.
    pub async fn update_settings(
        &self,
        update: impl Fn(TenantSettings) -> Result<TenantSettings, Error>,
    ) -> Result<TenantState, Error> {
        let deadline = Instant::now() + self.context.work_deadline;
        let in_time = || self.with_deadline(deadline.saturating_duration_since(Instant::now()));
        while Instant::now() < deadline {
            let TenantState { version, settings, .. } = in_time().state().await?;
            let call = self.call(Method::POST, &format!("/settings?version={version}"));
            let (call, attempts) = (call.with_body(&update(settings)?), Attempts::default());
            let generation_of = |state: &TenantState| Some(state.generation);
            let error =
                match in_time().ask_owner_in(&attempts, call, generation_of, undurable_end).await {
                    Ok(state) => return Ok(state),
                    Err(error) => error,
                };
            let inquiry = async {
                Ok(match in_time().state().await? {
                    it if it.version == version => Target::Unchanged,
                    it if update(it.settings)? == it.settings => Target::AsWanted(it),
                    _ => Target::Changed,
                })
            };
            match attempts.conclude(self.name(), error, inquiry).await {
                // Another change has taken the version, so no attempt can ever take effect.
                Err(error) if error.code == ErrorCode::Conflict && !attempts.is_in_doubt() => {}
                outcome => return outcome,
            }
        }
        Err(Error::unavailable("other changes of the settings came first until the deadline"))
    }

    /// What the tenant has used, for billing.
    pub async fn usage(&self) -> Result<TenantUsage, Error> {
        self.ask_for_usage(Method::GET).await
    }

    /// Saves the tenant's log and its count of reads, and then tells its usage. That takes a PUT
    /// unless the tenant has been idle since its last commit.
    pub async fn save_usage(&self) -> Result<TenantUsage, Error> {
        self.ask_for_usage(Method::POST).await
    }

    async fn ask_for_usage(&self, method: Method) -> Result<TenantUsage, Error> {
        self.ask_owner(self.call(method, "/usage"), |it: &TenantUsage| Some(it.generation)).await
    }

    /// Deletes the tenant's objects that nothing can reach any more.
    pub async fn sweep(&self) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/sweep")).await
    }

    /// Has the bucket keep the tenant's present index and layers for a day, so that a backup can
    /// copy them. It returns the number of that index. Only the newest eight pins are kept.
    pub async fn pin(&self) -> Result<u64, Error> {
        let call = self.call(Method::POST, &format!("/pin?nonce={}", fastrand::u64(..)));
        let PinnedIndex { index } = self.ask_owner(call, |_| None).await?;
        Ok(index)
    }

    /// Ends a pin early. One that has ended already is no error.
    pub async fn unpin(&self, index: u64) -> Result<TenantState, Error> {
        self.ask_for_state(self.call(Method::POST, "/unpin").with_body(&PinnedIndex { index }))
            .await
    }

    /// The tenant's layers.
    pub async fn layers(&self) -> Result<Vec<LayerInfo>, Error> {
        self.ask_owner(self.call(Method::GET, "/layers"), |_| None).await
    }

    /// The tenant's latest slow reads on its present owner, newest first.
    pub async fn slow_reads(&self) -> Result<Vec<SlowRead>, Error> {
        self.ask_owner(self.call(Method::GET, "/slow-reads"), |_| None).await
    }

    /// Reads a page, and tells which layers that used, where each was, and where the time went.
    /// The position names no generation, so this needs the controller.
    pub async fn explain(&self, lsn: Lsn, page: PageNo) -> Result<Explanation, Error> {
        self.confirmed_owner(Instant::now() + self.context.deadline).await?;
        // A short wait, so that the refusal of a position that never comes arrives in time.
        let call = self.call(Method::GET, &format!("/pages/{page}/explain?lsn={lsn}&wait_ms=1000"));
        self.ask_about_wal(call, |it: &Explanation| Some(it.generation), |_| Some(lsn)).await
    }

    /// The last entry that is dated at or before a time, in milliseconds since 1970. It may not be
    /// durable yet. If an earlier entry is dated later, this is a `conflict` that names both positions.
    pub async fn lsn_at_ms(&self, unix_ms: u64) -> Result<LsnAt, Error> {
        let call = self.call(Method::GET, &format!("/lsn-at?unix_ms={unix_ms}"));
        self.ask_about_wal(call, |it: &LsnAt| Some(it.generation), |it| Some(it.lsn)).await
    }

    /// The position that [`Tenant::lsn_at_ms`] finds for the end of a Unix second.
    pub async fn lsn_at(&self, unix_seconds: u64) -> Result<Lsn, Error> {
        Ok(self.lsn_at_ms(end_of_second_ms(unix_seconds)).await?.lsn)
    }

    /// Up to `limit` of the newest entries below `before`, with their times, newest first.
    pub async fn commits(
        &self,
        before: Option<Lsn>,
        limit: usize,
    ) -> Result<Vec<CommitInfo>, Error> {
        let before = before.map_or(String::new(), |lsn| format!("&before={lsn}"));
        let call = self.call(Method::GET, &format!("/commits?limit={limit}{before}"));
        self.ask_about_wal(call, |_| None, |all: &Vec<CommitInfo>| all.first().map(|it| it.lsn))
            .await
    }

    /// The last end of an append below `lsn` that the owner remembers, or else the empty log.
    pub async fn mark_before(&self, lsn: Lsn) -> Result<Mark, Error> {
        let call = self.call(Method::GET, &format!("/mark-before?lsn={lsn}"));
        let MarkBefore { lsn, digest } =
            self.ask_about_wal(call, |_| None, |it: &MarkBefore| Some(it.lsn)).await?;
        Ok(Mark { lsn, digest })
    }

    fn call(&self, method: Method, suffix: &str) -> Call {
        Call::new(method, format!("/v1/tenants/{}{suffix}", self.name())).about(self.name())
    }

    async fn ask_for_state(&self, call: Call) -> Result<TenantState, Error> {
        self.ask_about_wal(call, |state: &TenantState| Some(state.generation), undurable_end).await
    }

    async fn ask_owner<T: DeserializeOwned>(
        &self,
        call: Call,
        generation_of: fn(&T) -> Option<Generation>,
    ) -> Result<T, Error> {
        self.ask_about_wal(call, generation_of, |_| None).await
    }

    /// `undurable_of` gives the highest position in an answer, unless that is known to be durable.
    async fn ask_about_wal<T: DeserializeOwned>(
        &self,
        call: Call,
        generation_of: fn(&T) -> Option<Generation>,
        undurable_of: impl Fn(&T) -> Option<Lsn> + Copy,
    ) -> Result<T, Error> {
        self.ask_owner_in(&Attempts::default(), call, generation_of, undurable_of).await
    }

    async fn ask_owner_in<T: DeserializeOwned>(
        &self,
        attempts: &Attempts,
        call: Call,
        generation_of: fn(&T) -> Option<Generation>,
        undurable_of: impl Fn(&T) -> Option<Lsn> + Copy,
    ) -> Result<T, Error> {
        let deadline = self.context.deadline_of(&call);
        let call = &call;
        let attempt = |owner: Arc<Owner>, _| async move {
            let answer = timeout_at(deadline, attempts.make(self.ask_once(call, &owner))).await;
            let answer = answer.map_err(|_| Setback::TimedOut)?;
            let answer = answer.map_err(|refusal| self.setback(refusal))?;
            let generation =
                generation_of(&answer).unwrap_or_else(|| self.whereabouts.generation());
            self.accept(&owner, generation)?;
            if let Some(lsn) = undurable_of(&answer) {
                self.check_undurable(&owner, generation, lsn, deadline).await?;
            }
            Ok(answer)
        };
        self.persist(Retries::Unbudgeted, deadline, attempt).await.0
    }

    async fn ask_once<T: DeserializeOwned>(&self, call: &Call, owner: &Owner) -> Result<T, Error> {
        let generation = self.whereabouts.generation().max(owner.route.generation);
        let mut url = call.url(&owner.route.url)?;
        url.query_pairs_mut()
            .append_pair("incarnation", &owner.route.incarnation.to_string())
            .append_pair("generation", &generation.to_string())
            .append_pair("cluster", &owner.route.cluster.to_string());
        // HTTP has no pings, so only the tenant's move shows that its server has frozen.
        tokio::select! {
            biased;
            answer = self.context.router.http.send(call, url) => answer,
            moved = self.watch_route_if_slow(|| SLOW_CALL, generation) => Err(moved),
        }
    }
}
