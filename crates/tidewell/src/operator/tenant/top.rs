//! `tidewell tenant top`. It asks only the controller.

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::survey::{MOST_TENANTS, SurveyQuery};
use tidewell_types::ServerId;

use crate::operator::node;
use crate::output::{Format, size, table};

#[derive(clap::Args)]
pub struct Args {
    /// Only those of this server
    #[arg(long, value_parser = node::number)]
    server: Option<ServerId>,
    /// How many to list
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MOST_TENANTS as i64))]
    limit: u16,
}

pub async fn run(client: &Client, Args { server, limit }: Args, format: Format) -> Result<()> {
    let limit = Some(limit.into());
    let query = SurveyQuery { server, limit, by_load: true, ..SurveyQuery::default() };
    let survey = client.survey(&query).await?;
    let rows = survey.tenants.iter().map(|it| {
        [
            it.tenant.to_string(),
            it.server.to_string(),
            it.reads_per_second.to_string(),
            size(1000 * u64::from(it.ingest_kb_per_second)),
            format!("{:.1}", f64::from(it.commits_per_minute) / 60.0),
            size(1_000_000 * u64::from(it.stored_mb)),
        ]
    });
    let mut text = table(["TENANT", "SERVER", "READS/S", "LOG/S", "COMMITS/S", "STORED"], rows);
    if survey.unscanned || survey.undecided > 0 {
        text += "\nthe controller is still looking for tenants";
    }
    format.print(&survey, text)
}
