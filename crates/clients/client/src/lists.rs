//! The lists of the whole cluster.
//!
//! A call whose result cannot say what it lacks waits for the whole list, and fails as `unavailable`
//! at its deadline. Its `partial_` form returns what is known.

use reqwest::Method;
use tidewell_protocol::http::{
    BranchInfo, DeletedTenant, Moves, MovesQuery, Route, UsageList, with_query,
};
use tidewell_protocol::listing::Listing;
use tidewell_protocol::survey::{Survey, SurveyQuery};
use tidewell_types::Error;

use crate::client::Client;
use crate::http::Call;

impl Client {
    /// Every tenant's route.
    pub async fn list_tenants(&self) -> Result<Vec<Route>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/tenants")).await
    }

    /// As much of [`Client::list_tenants`] as is known.
    pub async fn partial_tenants(&self) -> Result<Listing<Route>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/tenants?partial=true")).await
    }

    /// The deleted tenants that are within their grace period.
    pub async fn deleted_tenants(&self) -> Result<Vec<DeletedTenant>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/deleted-tenants")).await
    }

    /// As much of [`Client::deleted_tenants`] as is known.
    pub async fn partial_deleted_tenants(&self) -> Result<Listing<DeletedTenant>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/deleted-tenants?partial=true")).await
    }

    /// Every branch, with its parent.
    pub async fn branches(&self) -> Result<Vec<BranchInfo>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/branches")).await
    }

    /// As much of [`Client::branches`] as is known.
    pub async fn partial_branches(&self) -> Result<Listing<BranchInfo>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/branches?partial=true")).await
    }

    /// The latest moves and failovers, with their reasons.
    pub async fn moves(&self, query: &MovesQuery) -> Result<Moves, Error> {
        self.ask_controller(Call::new(Method::GET, with_query("/v1/moves", query))).await
    }

    /// Some of the tenants, with their load of a few seconds ago.
    pub async fn survey(&self, query: &SurveyQuery) -> Result<Survey, Error> {
        self.ask_controller(Call::new(Method::GET, with_query("/v1/survey", query))).await
    }

    /// What every tenant has used, and the names of those whose owners did not answer.
    pub async fn usage(&self) -> Result<UsageList, Error> {
        self.usage_pages(false).await
    }

    /// The same, even if the list is [`unscanned`](UsageList::unscanned).
    pub async fn partial_usage(&self) -> Result<UsageList, Error> {
        self.usage_pages(true).await
    }

    async fn usage_pages(&self, partial: bool) -> Result<UsageList, Error> {
        let path = format!("/v1/usage?partial={partial}");
        let mut all: UsageList = self.ask_controller(Call::new(Method::GET, &path)).await?;
        while let Some(after) = &all.next {
            let call = Call::new(Method::GET, format!("{path}&after={after}"));
            let UsageList { tenants, unavailable, unscanned, next } =
                self.ask_controller(call).await?;
            all.tenants.extend(tenants);
            all.unavailable.extend(unavailable);
            all.unscanned |= unscanned;
            all.next = next;
        }
        Ok(all)
    }
}
