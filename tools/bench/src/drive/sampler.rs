//! Measures the servers, the store and the machine, each second and at the end of each phase.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use rustix::time::ClockId;
use tidewell_local::Node;

use super::effort::follow_effort;
use super::run::{Run, blocking};
use super::servers::node;
use super::stage::OwnCluster;
use crate::Error;
use crate::observe::{Host, PoolMeter, Survey, Usage, device_counters, unlinked_files};
use crate::record::{DeltaBacklog, MachineTotals, Sample, Totals, clock_s};

pub(super) struct Sampler<'a> {
    run: &'a Run,
    own: &'a OwnCluster,
    surveys: Vec<Survey>,
}

impl<'a> Sampler<'a> {
    /// Learns the files that setup left, which takes longer than any later sample.
    pub async fn prepare(run: &'a Run, own: &'a OwnCluster) -> Result<Self, Error> {
        let surveys = (0..run.plan.workload.cluster.servers).map(|server| {
            let mut survey = Survey::new(own.servers.cluster.dir_of(node(server)));
            blocking(move || {
                survey.sample();
                survey.sample();
                survey
            })
        });
        Ok(Sampler { surveys: try_join_all(surveys).await?, run, own })
    }

    pub async fn sample(self) -> Result<Vec<Sample>, Error> {
        let (run, own, times) = (self.run, self.own, self.run.plan.sample_times());

        // Walking a server's files takes a while, and must not make the totals late.
        let surveys = self.surveys.into_iter().enumerate();
        let held = surveys.map(|(server, survey)| follow_server(run, own, server, survey, &times));
        let servers = 0..run.plan.workload.cluster.servers;
        let efforts = servers.map(|server| follow_effort(run, &own.servers, server, &times));
        let totals = follow_totals(run, own, &times);
        let deltas = follow_deltas(run, own, &times);
        let (machine, pools, mut samples, deltas, held, efforts) = tokio::try_join!(
            biased;
            follow_machine(run, own, &times).map(Ok),
            follow_pools(run, own, &times),
            totals,
            deltas,
            try_join_all(held),
            join_all(efforts).map(Ok)
        )?;
        for ((sample, machine), pools) in samples.iter_mut().zip(machine).zip(pools) {
            ((sample.machine, sample.log_late_us), sample.pool_cpu_s) = (machine, pools);
        }
        samples.iter_mut().zip(deltas).for_each(|(sample, deltas)| sample.deltas = deltas);
        for of_server in efforts {
            for (sample, (effort, waiting_compactions)) in samples.iter_mut().zip(of_server) {
                sample.effort.add(&effort);
                sample.waiting_compactions += waiting_compactions;
            }
        }
        for of_server in held {
            for (sample, [disk_bytes, memory_bytes, resident_bytes]) in
                samples.iter_mut().zip(of_server)
            {
                sample.disk_bytes = sample.disk_bytes.max(disk_bytes);
                sample.memory_bytes = sample.memory_bytes.max(memory_bytes);
                sample.resident_bytes = sample.resident_bytes.max(resident_bytes);
            }
        }
        Ok(samples)
    }
}

async fn follow_totals(run: &Run, own: &OwnCluster, times: &[f64]) -> Result<Vec<Sample>, Error> {
    let mut samples = Vec::new();
    for &at_s in times {
        run.sleep_until(at_s).await;
        let stats = own.store.stats().await?;
        let requests = stats.total();
        let totals = Totals {
            store_gets: requests.gets,
            store_puts: requests.puts,
            store_lists: requests.lists,
            store_deletes: requests.deletes,
            store_get_bytes: requests.get_bytes,
            store_put_bytes: requests.put_bytes,
            store_bytes: stats.bytes,
            store_objects: stats.objects,
        };
        samples.push(Sample { at_s, totals, ..Sample::default() });
    }
    Ok(samples)
}

/// The kernel's totals at each of `times`, and how late the writers have been since the time before.
async fn follow_machine(run: &Run, own: &OwnCluster, times: &[f64]) -> Vec<(MachineTotals, u64)> {
    let (host, mut readings) = (Host::of_this_process(), Vec::new());
    // A server's own directory is gone for a moment when it is wiped.
    let mut data_dir = own.servers.cluster.dir_of(node(0));
    data_dir.pop();
    for &at_s in times {
        run.sleep_until(at_s).await;
        let withheld_s = host.withheld_s();
        let Usage { cpu_s, read_bytes, write_bytes } = own.servers.usage();
        let totals = MachineTotals {
            device: device_counters(&data_dir).unwrap_or_default(),
            disk_read_bytes: read_bytes,
            disk_write_bytes: write_bytes,
            cpu_s,
            controller_cpu_s: own.servers.usage_of(Node::is_controller).cpu_s,
            tool_cpu_s: clock_s(ClockId::ProcessCPUTime),
            store_cpu_s: own.servers.usage_of(|node| node == Node::Emulator).cpu_s,
            withheld_s,
        };
        readings.push((totals, run.log_late_us.take()));
    }
    readings
}

/// The seconds that each pool of the servers has used from each of `times` to the next.
async fn follow_pools(
    run: &Run,
    own: &OwnCluster,
    times: &[f64],
) -> Result<Vec<BTreeMap<String, f64>>, Error> {
    let (mut meter, mut readings) = (PoolMeter::default(), Vec::new());
    for &at_s in times {
        run.sleep_until(at_s).await;
        let servers = 0..run.plan.workload.cluster.servers;
        let pids = Vec::from_iter(servers.filter_map(|it| own.servers.cluster.pid(node(it))));
        let pools;
        (pools, meter) = blocking(move || (meter.take(&pids), meter)).await?;
        readings.push(pools);
    }
    Ok(readings)
}

async fn follow_deltas(
    run: &Run,
    own: &OwnCluster,
    times: &[f64],
) -> Result<Vec<DeltaBacklog>, Error> {
    let mut backlogs = Vec::new();
    for &at_s in times {
        run.sleep_until(at_s).await;
        backlogs.push(own.indexes.delta_backlog().await?);
    }
    Ok(backlogs)
}

/// A server's bytes of disk, of memory, and of that memory without its files' pages, at each of `times`.
async fn follow_server(
    run: &Run,
    own: &OwnCluster,
    server: usize,
    mut survey: Survey,
    times: &[f64],
) -> Result<Vec<[u64; 3]>, Error> {
    let mut held = Vec::new();
    for &at_s in times {
        run.sleep_until(at_s).await;
        let pid = own.servers.cluster.pid(node(server));
        let resident = own.servers.take_resident_peak(server);
        let measure = move || {
            let mut files = pid.map(unlinked_files).unwrap_or_default();
            files.add(survey.sample());
            (survey, [files.disk_bytes, resident + files.cached_bytes, resident])
        };
        let sample;
        (survey, sample) = blocking(measure).await?;
        held.push(sample);
    }
    Ok(held)
}
