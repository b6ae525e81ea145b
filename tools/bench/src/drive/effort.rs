//! What only the servers can say, through `/metrics`: how many layers and records reads took, and how
//! many compactions wait.
//!
//! A server that is down, frozen or slow gives no reading. What it did meanwhile counts towards its
//! next one, and is lost if that comes from a new process.

use std::time::Duration;

use tokio::time::timeout;

use super::run::Run;
use super::servers::{Servers, node};
use crate::record::{Buckets, Effort};

/// Less than the time between two samples, so that a frozen server does not make the next late.
const SCRAPE_LIMIT: Duration = Duration::from_millis(900);

/// The effort of one server's reads from each of `times` to the next. The first is empty. With each
/// comes the number of waiting compactions that the server last reported.
pub(super) async fn follow_effort(
    run: &Run,
    servers: &Servers,
    server: usize,
    times: &[f64],
) -> Vec<(Effort, u64)> {
    let (mut efforts, mut last) = (Vec::new(), None);
    let mut waiting = 0;
    for &at_s in times {
        run.sleep_until(at_s).await;
        let pid = servers.cluster.pid(node(server));
        let scrape = timeout(SCRAPE_LIMIT, servers.cluster.get(node(server), "/metrics"));
        let Ok(Ok(text)) = scrape.await else {
            efforts.push((Effort::default(), waiting));
            continue;
        };
        let now = parse(&text);
        waiting = parse_waiting_compactions(&text).unwrap_or(waiting);
        let effort = match last.replace((pid, now.clone())) {
            None => Effort::default(),
            Some((last_pid, _)) if last_pid != pid => now,
            Some((_, before)) => Effort {
                layers: now.layers.since(&before.layers),
                records: now.records.since(&before.records),
            },
        };
        efforts.push((effort, waiting));
    }
    efforts
}

fn parse_waiting_compactions(metrics: &str) -> Option<u64> {
    let mut lines = metrics.lines();
    let gauge = lines.find_map(|line| line.strip_prefix("tidewell_waiting_compactions "))?;
    gauge.parse::<f64>().ok().map(|count| count as u64)
}

fn parse(metrics: &str) -> Effort {
    let histogram = |name: &str| {
        let mut buckets = Buckets::default();
        for line in metrics.lines().filter_map(|line| line.strip_prefix(name)) {
            if let Some(sum) = line.strip_prefix("_sum ") {
                buckets.sum = sum.parse().unwrap_or(0.0);
            } else if let Some(bucket) = line.strip_prefix("_bucket{le=\"")
                && let Some((bound, count)) = bucket.split_once("\"} ")
                && let (Ok(bound), Ok(count)) = (bound.parse::<f64>(), count.parse())
            {
                buckets.at_most.insert(bound as u64, count);
            }
        }
        buckets
    };
    Effort {
        layers: histogram("tidewell_read_layers"),
        records: histogram("tidewell_read_records"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn records(sum: u64, [few, some, all]: [u64; 3]) -> Buckets {
        let metrics = format!(
            "tidewell_read_layers_sum 7.0\n\
             tidewell_read_records_sum {sum}.0\n\
             tidewell_read_records_count {all}\n\
             tidewell_read_records_bucket{{le=\"4.0\"}} {few}\n\
             tidewell_read_records_bucket{{le=\"128.0\"}} {some}\n\
             tidewell_read_records_bucket{{le=\"+Inf\"}} {all}\n"
        );
        parse(&metrics).records
    }

    #[test]
    fn a_percentile_is_the_bound_of_its_bucket_among_the_reads_since_the_last_sample() {
        let before = records(9000, [9000, 9000, 9000]);
        let p99 = |counts| records(9500, counts).since(&before).p99();
        assert_eq!(p99([9099, 9099, 9100]), 4.0);
        assert_eq!(p99([9098, 9099, 9100]), 128.0);
        assert_eq!(p99([9098, 9098, 9100]), f64::INFINITY);
        assert_eq!(p99([9000, 9000, 9000]), 0.0);
        assert_eq!(records(9500, [9099, 9099, 9100]).since(&before).mean(), 5.0);
    }

    #[test]
    fn waiting_compactions_are_read_from_their_gauge() {
        let metrics =
            "# TYPE tidewell_waiting_compactions gauge\ntidewell_waiting_compactions 34\n";
        assert_eq!(parse_waiting_compactions(metrics), Some(34));
    }
}
