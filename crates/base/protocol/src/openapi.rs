//! The OpenAPI document of the public HTTP API, which the controller serves as `/openapi.json`.
//!
//! Bodies, queries and their descriptions are derived from the very types that handlers use. Only
//! the list of operations is written here, and a test holds it to the routers of a running cluster.

use tidewell_types::{ErrorCode, LogStretch, PageNo, ServerId, TenantName, TenantSettings};
use utoipa::openapi::path::{Operation, OperationBuilder, ParameterBuilder, ParameterIn};
use utoipa::openapi::request_body::RequestBodyBuilder;
use utoipa::openapi::schema::{AllOfBuilder, ObjectBuilder, OneOfBuilder};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{
    Array, Components, Content, HttpMethod, Info, OpenApi, Paths, Ref, RefOr, Required,
    ResponseBuilder, Schema,
};
use utoipa::{IntoParams, ToSchema};

use crate::http::{
    AppendLog, Branch, BranchInfo, ClusterInfo, CommitInfo, CommitsQuery, Compaction, CreateTenant,
    CreationQuery, DeleteQuery, Deleted, DeletedTenant, DutyQuery, ErrorBody, Explanation, Flush,
    JsonChangedPages, LayerInfo, LayersQuery, Leader, Located, Lock, LsnAt, LsnAtQuery, MarkBefore,
    MarkBeforeQuery, Migrate, MigrateQuery, Moves, MovesQuery, NameVersion, NameVersionQuery,
    PageQuery, PinQuery, PinnedIndex, Precondition, RaiseHorizon, Removed, Reset, Restore, Route,
    RouteAnswer, RoutesQuery, ServerInfo, ServerStatus, SlowRead, TenantState, TenantUsage,
    Undelete, UsageList, UsageQuery, VersionQuery,
};
use crate::listing::{Gaps, ListQuery};
use crate::survey::{Portrait, Survey, SurveyQuery};

const JSON: &str = "application/json";
const DESCRIPTION: &str = "Exact 8,192-byte pages at any position of a tenant's log. Ask the \
    controller, and follow its redirects (307) to a tenant's owner. Positions and page numbers \
    take all 64 bits. A token is needed only if the cluster has keys.";

/// The whole document.
pub fn document() -> OpenApi {
    let mut api = Api::default();
    tenants(&mut api);
    history(&mut api);
    cluster(&mut api);
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.add_security_scheme("token", bearer);
    let mut info = Info::new("Tidewell's page server", env!("CARGO_PKG_VERSION"));
    info.description = Some(DESCRIPTION.into());
    let mut document = OpenApi::new(info, api.paths);
    document.components = Some(api.components);
    document.security =
        Some(vec![SecurityRequirement::default(), SecurityRequirement::new("token", [""; 0])]);
    document
}

#[rustfmt::skip]
fn tenants(api: &mut Api) {
    use HttpMethod::{Delete, Get, Post, Put};
    api.tag = "tenants";
    api.add(Get, "/v1/tenants", "listTenants", "Every tenant's route").lists_cluster::<Route>();
    api.add(Put, "/v1/tenants/{tenant}", "createTenant", "Creates a tenant, unless it exists")
        .query::<CreationQuery>().may_take::<CreateTenant>().answers::<TenantState>();
    api.add(Get, "/v1/tenants/{tenant}", "showTenant", "A tenant as its owner sees it")
        .answers::<TenantState>();
    api.add(Delete, "/v1/tenants/{tenant}", "deleteTenant", "Deletes a tenant, with a grace period")
        .query::<DeleteQuery>().answers::<Deleted>();
    api.add(Post, "/v1/tenants/{tenant}/settings", "configure", "Replaces its settings")
        .query::<VersionQuery>().takes::<TenantSettings>().answers::<TenantState>();
    api.add(Get, "/v1/tenants/{tenant}/usage", "usage", "What it has used, for billing")
        .answers::<TenantUsage>();
    api.add(Post, "/v1/tenants/{tenant}/usage", "saveUsage", "Saves its counts, and tells them")
        .answers::<TenantUsage>();
    api.add(Get, "/v1/usage", "listUsage", "What every tenant has used, 64 at a time")
        .query::<UsageQuery>().answers::<UsageList>();
    api.add(Post, "/v1/tenants/{tenant}/migrate", "migrate", "Moves it, and pins it there")
        .query::<MigrateQuery>().takes::<Migrate>().answers::<TenantState>();
    api.add(Get, "/v1/deleted-tenants", "listDeleted", "The tenants that can be undeleted")
        .lists_cluster::<DeletedTenant>();
    api.add(Get, "/v1/tenants/{tenant}/version", "version", "The version that a change must name")
        .query::<NameVersionQuery>().answers::<NameVersion>();
    api.add(Post, "/v1/tenants/{tenant}/undelete", "undelete", "Brings a deleted tenant back")
        .query::<VersionQuery>().may_take::<Undelete>().answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/restore", "restore", "Takes it back, or to a backup")
        .query::<Precondition>().takes::<Restore>().answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/branch", "branch", "Makes it, as a branch of another")
        .query::<CreationQuery>().takes::<Branch>().answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/reset", "reset", "Makes a branch anew from its parent")
        .query::<VersionQuery>().may_take::<Reset>().answers::<TenantState>();
    api.add(Get, "/v1/branches", "listBranches", "Every branch, with its parent")
        .lists_cluster::<BranchInfo>();
    api.add(Get, "/v1/tenants/{tenant}/route", "route", "Where a tenant is")
        .answers::<RouteAnswer>();
    let name = api.refer::<TenantName>();
    api.add(Post, "/v1/routes", "routes", "Where each of these tenants is")
        .query::<RoutesQuery>().with_body(Array::new(name).into(), Required::True)
        .lists::<Located>();
    api.add(Get, "/v1/survey", "survey", "Searches the tenants, and tells their load")
        .query::<SurveyQuery>().answers::<Survey>();
    api.add(Get, "/v1/survey/{tenant}", "portrait", "A tenant's state and layers, with no redirect")
        .answers::<Portrait>();
}

#[rustfmt::skip]
fn history(api: &mut Api) {
    use HttpMethod::{Get, Post};
    api.tag = "history";
    api.add(Post, "/v1/tenants/{tenant}/log", "append", "Appends entries, all or none")
        .takes::<AppendLog>().answers::<TenantState>();
    api.add(Get, "/v1/tenants/{tenant}/pages/{page}", "readPage", "A page as of a position")
        .query::<PageQuery>().with_answer("application/octet-stream", None);
    api.add(Get, "/v1/tenants/{tenant}/pages/{page}/explain", "explain", "A read, step by step")
        .query::<PageQuery>().answers::<Explanation>();
    api.add(Get, "/v1/tenants/{tenant}/slow-reads", "slowReads", "Its latest slow reads")
        .lists::<SlowRead>();
    api.add(Post, "/v1/tenants/{tenant}/flush", "flush", "Answers once the log is durable")
        .may_take::<Flush>().answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/lock", "lock", "Takes, renews or releases the write lock")
        .takes::<Lock>().answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/horizon", "raiseHorizon", "Gives up old history, for good")
        .takes::<RaiseHorizon>().answers::<TenantState>();
    api.add(Get, "/v1/tenants/{tenant}/lsn-at", "lsnAt", "The last entry at or before a time")
        .query::<LsnAtQuery>().answers::<LsnAt>();
    api.add(Get, "/v1/tenants/{tenant}/commits", "commits", "Its newest entries, with their times")
        .query::<CommitsQuery>().lists::<CommitInfo>();
    api.add(Get, "/v1/tenants/{tenant}/changed-pages", "changedPages", "What some entries changed")
        .query::<LogStretch>().answers::<JsonChangedPages>();
    api.add(Get, "/v1/tenants/{tenant}/mark-before", "markBefore", "Where a recent append ended")
        .query::<MarkBeforeQuery>().answers::<MarkBefore>();
    api.add(Post, "/v1/tenants/{tenant}/compact", "compact", "Flushes, makes images, and collects")
        .answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/evict", "evict", "Drops its durable layers from the caches")
        .answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/sweep", "sweep", "Deletes objects that nothing can reach")
        .answers::<TenantState>();
    api.add(Post, "/v1/tenants/{tenant}/pin", "pin", "Keeps its present layers for a day")
        .query::<PinQuery>().answers::<PinnedIndex>();
    api.add(Post, "/v1/tenants/{tenant}/unpin", "unpin", "Ends a pin early")
        .takes::<PinnedIndex>().answers::<TenantState>();
    api.add(Get, "/v1/tenants/{tenant}/layers", "layers", "Its layers, oldest first")
        .query::<LayersQuery>().lists::<LayerInfo>();
    api.add(Get, "/v1/tenants/{tenant}/layers/deleting", "deleting", "Layers that await deletion")
        .query::<LayersQuery>().lists::<LayerInfo>();
}

#[rustfmt::skip]
fn cluster(api: &mut Api) {
    use HttpMethod::{Delete, Get, Post, Put};
    api.tag = "cluster";
    api.add(Get, "/v1/leader", "leader", "The controller that leads").answers::<Leader>();
    api.add(Get, "/v1/cluster", "cluster", "The load, and whether a loss could be absorbed")
        .answers::<ClusterInfo>();
    api.add(Get, "/v1/servers", "listServers", "Every server").lists::<ServerInfo>();
    api.add(Get, "/v1/moves", "listMoves", "Recent moves and failovers, with their reasons")
        .query::<MovesQuery>().answers::<Moves>();
    api.add(Post, "/v1/servers/{server}/drain", "drain", "Moves all of a server's tenants away")
        .query::<DutyQuery>().answers::<ServerInfo>();
    api.add(Post, "/v1/servers/{server}/fill", "fill", "Ends a drain, and gives it its share")
        .query::<DutyQuery>().answers::<ServerInfo>();
    api.add(Delete, "/v1/servers/{server}", "removeServer", "Drains a server, and forgets it")
        .query::<DutyQuery>().answers::<Removed>();
    api.tag = "a server's own address";
    api.add(Get, "/v1/status", "status", "How this server is doing").answers::<ServerStatus>();
    api.add(Put, "/v1/compaction", "pauseCompaction", "Pauses or resumes its own compactions")
        .takes::<Compaction>().answers::<Compaction>();
    api.tag = "every process";
    api.add(Get, "/healthz", "health", "Whether it runs").with_answer("text/plain", None);
    api.add(Get, "/readyz", "readiness", "Whether it can serve").with_answer("text/plain", None);
    api.add(Get, "/metrics", "metrics", "Its metrics").with_answer("text/plain", None);
}

#[derive(Default)]
struct Api {
    paths: Paths,
    components: Components,
    /// The group that operations are being added to.
    tag: &'static str,
}

/// An operation, which enters the document once its answer is given.
#[must_use]
struct Draft<'a> {
    api: &'a mut Api,
    method: HttpMethod,
    path: &'static str,
    operation: OperationBuilder,
}

impl Api {
    fn add(&mut self, method: HttpMethod, path: &'static str, id: &str, does: &str) -> Draft<'_> {
        let mut operation =
            Operation::builder().tag(self.tag).operation_id(Some(id)).summary(Some(does));
        for (name, schema) in [
            ("tenant", self.refer::<TenantName>()),
            ("page", self.refer::<PageNo>()),
            ("server", self.refer::<ServerId>()),
        ] {
            if path.contains(&format!("{{{name}}}")) {
                let parameter = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Path);
                operation =
                    operation.parameter(parameter.required(Required::True).schema(Some(schema)));
            }
        }
        Draft { api: self, method, path, operation }
    }

    /// Adds the schema of `T`, and of all that is in it.
    fn refer<T: ToSchema>(&mut self) -> RefOr<Schema> {
        let mut schemas = vec![(T::name().into(), T::schema())];
        T::schemas(&mut schemas);
        self.components.schemas.extend(schemas);
        Ref::from_schema_name(T::name()).into()
    }
}

impl Draft<'_> {
    fn query<T: IntoParams>(self) -> Self {
        let parameters = T::into_params(|| Some(ParameterIn::Query));
        Draft { operation: self.operation.parameters(Some(parameters)), ..self }
    }

    fn takes<T: ToSchema>(self) -> Self {
        let schema = self.api.refer::<T>();
        self.with_body(schema, Required::True)
    }

    fn may_take<T: ToSchema>(self) -> Self {
        let schema = self.api.refer::<T>();
        self.with_body(schema, Required::False)
    }

    fn with_body(self, schema: RefOr<Schema>, required: Required) -> Self {
        let body = RequestBodyBuilder::new().content(JSON, Content::new(Some(schema)));
        let body = body.required(Some(required)).build();
        Draft { operation: self.operation.request_body(Some(body)), ..self }
    }

    fn answers<T: ToSchema>(self) {
        let schema = self.api.refer::<T>();
        self.with_answer(JSON, Some(schema));
    }

    fn lists<T: ToSchema>(self) {
        let element = self.api.refer::<T>();
        self.with_answer(JSON, Some(Array::new(element).into()));
    }

    /// An array, or a [`Listing`](crate::listing::Listing) if the query asks for that.
    fn lists_cluster<T: ToSchema>(self) {
        let array = Schema::Array(Array::new(self.api.refer::<T>()));
        let listed = ObjectBuilder::new().property("listed", array.clone()).required("listed");
        let listing = AllOfBuilder::new().item(listed).item(self.api.refer::<Gaps>());
        let either = OneOfBuilder::new().item(array).item(Schema::AllOf(listing.build()));
        self.query::<ListQuery>().with_answer(JSON, Some(Schema::OneOf(either.build()).into()));
    }

    fn with_answer(self, media_type: &str, schema: Option<RefOr<Schema>>) {
        let response = |description: &str, media_type: &str, schema| {
            ResponseBuilder::new()
                .description(description)
                .content(media_type, Content::new(schema))
        };
        let codes = (0..=u8::MAX).filter_map(ErrorCode::from_wire);
        let codes: Vec<_> =
            codes.map(|code| format!("`{code}` ({})", code.http_status())).collect();
        let (refused, error) = (codes.join(", "), self.api.refer::<ErrorBody>());
        let operation = self
            .operation
            .response("200", response("Done", media_type, schema))
            .response("default", response(&format!("Refused: {refused}"), JSON, Some(error)));
        self.api.paths.add_path_operation(self.path, vec![self.method], operation.build());
    }
}
