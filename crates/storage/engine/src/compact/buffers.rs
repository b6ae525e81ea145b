//! How a job divides its memory, so that it holds no more than it is counted for.
//!
//! A large job has buffers of a fixed size. A small one is counted for less than those, by the size of
//! its input. That size does not bound its output, since a record of a few bytes can become a whole
//! page. So a small job has an *output allowance*, and starts a new turn as a large one if it passes that.

use tidewell_cache::EXTENT_BYTES;

/// What a job takes if it is large and memory is no concern.
pub const FULL_JOB_BYTES: u64 = MOST_INPUT_BYTES + 7 * EXTENT_BYTES;
/// The least with which a large job works well.
pub const LEAST_JOB_BYTES: u64 = LEAST_INPUT_BYTES + LEAST_OUTPUT_BYTES;
const MOST_INPUT_BYTES: u64 = 32 << 20;
const LEAST_INPUT_BYTES: u64 = 8 << 20;
/// An upload begins with its first three extents, so a job can do with little less than this.
const LEAST_OUTPUT_BYTES: u64 = 4 * EXTENT_BYTES;
/// A job uploads one layer at a time for each so much of its memory. One at a time, small layers would
/// be written at 25 a second, and their tenant would outrun its compaction.
const BYTES_PER_UPLOAD: u64 = 4 << 20;
/// A job has one more request in flight for each input for each so much of its memory.
const BYTES_PER_LAYER_AHEAD: u64 = 8 << 20;

/// The most that each part of a job may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Buffers {
    /// The windows of its deltas.
    pub windows_bytes: u64,
    /// What it reads beneath them: the windows of the base of an image, or the tables for a merge's cuts.
    pub beneath_bytes: u64,
    /// The extents that it is filling, writing and uploading.
    pub output_bytes: u64,
    /// How many finished layers may be on their way to the store, within `output_bytes`.
    pub uploads: usize,
    /// How many small layers of each input may be loaded ahead, within its windows.
    pub layers_ahead: usize,
}

impl Buffers {
    /// What a job that reads `input_bytes` asks the scheduler for.
    pub fn wanted_bytes(input_bytes: u64) -> u64 {
        FULL_JOB_BYTES.min(input_bytes.saturating_mul(3))
    }

    /// How much of its output a job may hold before it has outgrown `memory_bytes`.
    pub fn output_allowance(memory_bytes: u64, input_bytes: u64) -> u64 {
        memory_bytes.saturating_sub(input_bytes).max(input_bytes)
    }

    /// For a job that reads `input_bytes`, where no job is counted for more than `share_bytes`.
    pub fn within(share_bytes: u64, input_bytes: u64) -> Buffers {
        // A job that gets all that it wants is bounded by its input and its output allowance.
        let is_cut = Buffers::wanted_bytes(input_bytes) > share_bytes;
        let share_bytes = share_bytes.min(FULL_JOB_BYTES);
        let for_input = share_bytes
            .saturating_sub(LEAST_OUTPUT_BYTES)
            .clamp(LEAST_INPUT_BYTES, MOST_INPUT_BYTES);
        Buffers {
            windows_bytes: if is_cut { for_input } else { MOST_INPUT_BYTES } / 4 * 3,
            beneath_bytes: if is_cut { for_input } else { MOST_INPUT_BYTES } / 4,
            output_bytes: share_bytes.saturating_sub(for_input).max(2 * EXTENT_BYTES),
            layers_ahead: (share_bytes / BYTES_PER_LAYER_AHEAD) as usize,
            uploads: (share_bytes / BYTES_PER_UPLOAD).max(1) as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn two_large_jobs_fit_in_the_memory_for_compaction_of_any_server() {
        for memory_mb in (500..4000).step_by(50) {
            let budget = Config::for_memory(memory_mb * 1_000_000, 2, 1).compaction_memory_bytes;
            let Buffers { windows_bytes, beneath_bytes, output_bytes, .. } =
                Buffers::within(budget / 2, u64::MAX);
            assert!(2 * (windows_bytes + beneath_bytes + output_bytes) <= budget, "{memory_mb} MB");
            assert!(output_bytes >= LEAST_OUTPUT_BYTES, "{memory_mb} MB");
        }
    }
}
