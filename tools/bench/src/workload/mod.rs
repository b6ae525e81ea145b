//! A workload file, as `docs/workloads.md` describes it.
//!
//! A [`Workload`] that [`Workload::parse`] returned is whole: every name that it uses exists and
//! every number is in range, so nothing later needs to check again.

mod keys;
#[cfg(test)]
mod tests;
mod validate;

pub use keys::{
    Action, Cluster, Content, Event, Group, Mix, Phase, Position, ReadKeys, Store, Workload,
    WriteKeys,
};

use crate::Error;

/// The bytes in a megabyte, everywhere in a workload and in a report.
pub const MB: f64 = 1e6;

impl Workload {
    /// Reads the text of a workload file, and refuses anything that the format does not allow.
    pub fn parse(text: &str) -> Result<Workload, Error> {
        let invalid = |why: toml::de::Error| Error::Workload(why.to_string());
        let workload: Workload = toml::from_str(text).map_err(invalid)?;
        let written: toml::Table = toml::from_str(text).map_err(invalid)?;
        validate::validate(&workload, &written).map_err(Error::Workload)?;
        Ok(workload)
    }

    /// Multiplies every rate of reads and of log by `factor`.
    pub fn scale(&mut self, factor: f64) {
        for phase in &mut self.phases {
            let rates = phase.reads.values_mut().chain(phase.ingest.values_mut());
            rates.for_each(|rate| *rate *= factor);
        }
    }

    /// The length of all phases together.
    pub fn seconds(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }
}
