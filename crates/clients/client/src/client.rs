//! The client itself, and the calls that concern the cluster and not one tenant's owner.

use std::time::Duration;

use reqwest::Method;
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewell_auth::Credentials;
use tidewell_protocol::http::{
    ClusterInfo, Compaction, Located, Migrate, Route, ServerInfo, ServerStatus,
};
use tidewell_protocol::peers::Peers;
use tidewell_types::{Error, ServerId, TenantName};
use tokio::time::Instant;

use crate::attempts::{Attempts, Target};
use crate::http::{Call, Http, network_for, parse_url};
use crate::options::ClientOptions;
use crate::pool::Pools;
use crate::router::Router;
use crate::tenant::{Context, Tenant};

/// A client of one cluster. Clones share routes and connections.
///
/// Its calls follow redirects, and retry retryable errors until their deadline.
///
/// ```no_run
/// use tidewell_client::{Client, ClientOptions};
/// use tidewell_protocol::http::Migrate;
/// use tidewell_types::ServerId;
///
/// # async fn example() -> Result<(), tidewell_types::Error> {
/// let client = Client::new("http://127.0.0.1:7400", ClientOptions::default())?;
/// for route in client.list_tenants().await? {
///     client.tenant(&route.tenant).flush().await?;
///     client.migrate(&route.tenant, &Migrate { server: ServerId(1), force: false }).await?;
/// }
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) context: Context,
}

impl Client {
    /// A client of the cluster whose controllers have these base URLs, with commas between them.
    /// Nothing is sent yet.
    pub fn new(controller_urls: &str, mut options: ClientOptions) -> Result<Self, Error> {
        let controllers: Peers = controller_urls.parse()?;
        let urls = controllers.urls().iter().map(|url| parse_url(url));
        options.network = network_for(options.network, &urls.collect::<Result<Vec<_>, _>>()?)?;
        let http = Http::new(&options.network, options.credentials.clone())?;
        let router = Router::new(controllers, http, Pools::new(&options), options.seed);
        Ok(Client { context: Context::new(router, &options) })
    }

    /// The same client with another deadline for all its calls, and for the handles that it makes.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Client { context: self.context.clone().with_deadlines(deadline, deadline) }
    }

    /// A *session*: a client with tokens of its own, which uses this client's connections.
    ///
    /// A process that acts for many users can give each a session. Thousands of them need only a few
    /// sockets, and their lookups are batched. No session gains the rights of another's token: those
    /// that have different tokens for one tenant are kept on different sockets. Each also has its own
    /// cache of routes and generations. Use all sessions on one Tokio runtime.
    #[must_use]
    pub fn session(&self, credentials: Credentials) -> Self {
        let router = self.context.router.session(credentials).into();
        Client { context: Context { router, ..self.context.clone() } }
    }

    /// A handle to a tenant, which is looked up when the handle is first used.
    pub fn tenant(&self, name: &TenantName) -> Tenant {
        Tenant::new(self.context.clone(), name)
    }

    /// How many connections of the binary protocol are open, for reads and for log.
    pub fn open_connections(&self) -> usize {
        self.context.router.pools().open_connections()
    }

    /// Moves the tenant that has the name now, and returns its route once the new owner serves it.
    /// It is a `conflict` if that tenant is replaced first.
    pub async fn migrate(&self, name: &TenantName, migrate: &Migrate) -> Result<Route, Error> {
        let Context { router, backoff, work_deadline, .. } = &self.context;
        let deadline = Instant::now() + *work_deadline;
        let before = self.tenant(name).look_up(deadline).await?.route.clone();
        let path = format!("/v1/tenants/{name}/migrate?incarnation={}", before.incarnation);
        let (call, attempts) =
            (Call::new(Method::POST, path).with_body(migrate), Attempts::default());
        let attempt = || attempts.make(router.controllers.ask::<IgnoredAny>(&call));
        let Err(error) = backoff.retry(&router.controllers.name, deadline, attempt).await else {
            let lost = |why| Error::unavailable(format!("{name} was moved, but then: {why}"));
            return self.route(name).await.map_err(lost);
        };
        let inquiry = async {
            Ok(if self.route(name).await? == before { Target::Unchanged } else { Target::Changed })
        };
        attempts.conclude(name, error, inquiry).await
    }

    /// Where the controller has the tenant of that name, even if it has yet to check its records.
    pub async fn route(&self, name: &TenantName) -> Result<Route, Error> {
        let deadline = Instant::now() + self.context.deadline;
        Ok(self.tenant(name).look_up(deadline).await?.route.clone())
    }

    /// Where the controller has these tenants now. It leaves out the names that have no tenant.
    pub async fn locate(&self, names: &[&TenantName]) -> Result<Vec<Located>, Error> {
        self.ask_controller(Call::new(Method::POST, "/v1/routes").with_body(&names)).await
    }

    /// The cluster's load, and whether it could absorb the loss of a server or a zone.
    pub async fn cluster(&self) -> Result<ClusterInfo, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/cluster")).await
    }

    /// Every server that the controller knows.
    pub async fn servers(&self) -> Result<Vec<ServerInfo>, Error> {
        self.ask_controller(Call::new(Method::GET, "/v1/servers")).await
    }

    /// Moves every tenant off a server, and returns once it can be stopped unnoticed. It is given
    /// no tenants until it is filled.
    pub async fn drain(&self, server: ServerId) -> Result<ServerInfo, Error> {
        self.change_duty(server, Call::new(Method::POST, format!("/v1/servers/{server}/drain")))
            .await
    }

    /// Ends a drain, and returns once the server has its share and the tenants pinned to it.
    pub async fn fill(&self, server: ServerId) -> Result<ServerInfo, Error> {
        self.change_duty(server, Call::new(Method::POST, format!("/v1/servers/{server}/fill")))
            .await
    }

    /// Drains a server, dead or alive, and has the controller forget it.
    pub async fn remove_server(&self, server: ServerId) -> Result<(), Error> {
        let call = Call::new(Method::DELETE, format!("/v1/servers/{server}"));
        self.change_duty::<IgnoredAny>(server, call).await.map(drop)
    }

    /// A server's duty has no version, so nothing can show that an unanswered attempt had no effect.
    async fn change_duty<T: DeserializeOwned>(
        &self,
        server: ServerId,
        call: Call,
    ) -> Result<T, Error> {
        let Context { router, backoff, .. } = &self.context;
        let (attempts, deadline) = (Attempts::default(), self.context.deadline_of(&call));
        let attempt = || attempts.make(router.controllers.ask(&call));
        match backoff.retry(&router.controllers.name, deadline, attempt).await {
            Err(error) => {
                attempts
                    .conclude(format!("server {server}"), error, async { Ok(Target::Changed) })
                    .await
            }
            changed => changed,
        }
    }

    /// A server's status as of now, and not as of its last heartbeat.
    pub async fn server_status(&self, server: ServerId) -> Result<ServerStatus, Error> {
        self.ask_server(server, Call::new(Method::GET, "/v1/status")).await
    }

    /// Stops or resumes the compactions that a server starts by itself.
    pub async fn set_compaction(&self, server: ServerId, to: Compaction) -> Result<(), Error> {
        let call = Call::new(Method::PUT, "/v1/compaction").with_body(&to);
        self.ask_server::<IgnoredAny>(server, call).await.map(drop)
    }

    pub(crate) async fn ask_controller<T: DeserializeOwned>(&self, call: Call) -> Result<T, Error> {
        let Context { router, backoff, .. } = &self.context;
        let attempt = || router.controllers.ask(&call);
        backoff.retry(&router.controllers.name, self.context.deadline_of(&call), attempt).await
    }

    /// Finds the server anew for each attempt, because it may come back on another port.
    async fn ask_server<T: DeserializeOwned>(&self, id: ServerId, call: Call) -> Result<T, Error> {
        let Context { router, backoff, .. } = &self.context;
        let attempt = || async {
            let server = self.servers().await?.into_iter().find(|server| server.server == id);
            // A controller that has lost its records lists a server only once it registers again.
            let why = || format!("there is no server {id} among those that have registered");
            let server = server.ok_or_else(|| Error::unavailable(why()))?;
            router.http.follow(&call, &server.url).await
        };
        backoff.retry(&format!("server {id}"), self.context.deadline_of(&call), attempt).await
    }
}
