//! The writers and the reader. Each is a `sqlite3` process, and is started again if it is killed.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::ledger::{Attempt, Outcome, Record, SUMMARY, transfer};
use crate::rig::Rig;
use crate::shell::{BUSY, PATIENCE, Process, Shell};

/// Each writer's level.
pub const WRITERS: [&str; 8] = ["FULL", "FULL", "NORMAL", "FULL", "FULL", "NORMAL", "FULL", "FULL"];

/// So small a cache sends even the accounts back to the server again and again.
const NAME: &str = "bank?cache_mb=1";

#[derive(Default)]
pub struct Clients {
    record: watch::Sender<Record>,
    /// A process is here only while its shell lives, so its id cannot have been used again.
    processes: Mutex<[Option<Process>; WRITERS.len()]>,
    pub stop: CancellationToken,
}

impl Clients {
    pub fn into_record(self) -> Record {
        self.record.send_replace(Record::default())
    }

    pub fn with_writers(&self, act: impl Fn(usize, Process)) {
        let processes = self.processes.lock().unwrap();
        processes.iter().enumerate().for_each(|(at, it)| it.iter().for_each(|&it| act(at, it)));
    }

    /// Waits until so many more transfers are saved, and the reader has read again.
    pub async fn progress(&self, transfers: usize) {
        let counts = |record: &Record| (record.saved.len(), record.readings.len());
        let (saved, readings) = counts(&self.record.borrow());
        let mut record = self.record.subscribe();
        let wait = record.wait_for(|it| {
            assert_eq!(it.surprises, [""; 0]);
            it.saved.len() >= saved + transfers && it.readings.len() > readings
        });
        timeout(PATIENCE, wait).await.expect("the bank has stopped").unwrap();
    }

    pub async fn write(&self, rig: &Rig, writer: usize, seed: u64) {
        let level = WRITERS[writer];
        let mut random = fastrand::Rng::with_seed(seed ^ (writer as u64 + 1) << 32);
        let mut ids = (writer as u64..).step_by(WRITERS.len());
        while !self.stop.is_cancelled() {
            let mut shell = rig.open(NAME).await;
            shell
                .ok(&format!(".timeout 100\nPRAGMA synchronous={level}; PRAGMA cache_size=8;"))
                .await;
            self.processes.lock().unwrap()[writer] = Some(shell.process());
            while !self.stop.is_cancelled() {
                let id = ids.next().unwrap();
                if self.attempt(&mut shell, id, &mut random).await == Outcome::Unknown {
                    break;
                }
                // Under constant contention, no writer would ever follow its own commit.
                let longest_rest_ms = if random.u8(..8) == 0 { 400 } else { 10 };
                sleep(Duration::from_millis(random.u64(..longest_rest_ms))).await;
            }
            self.processes.lock().unwrap()[writer] = None;
        }
    }

    async fn attempt(&self, shell: &mut Shell, id: u64, random: &mut fastrand::Rng) -> Outcome {
        let began_after = self.record.borrow().saved.len();
        let statements = transfer(id, random);
        let begin = if random.bool() { "BEGIN IMMEDIATE;" } else { &format!("BEGIN; {SUMMARY}") };
        let (end, outcome) = if random.u8(..10) == 0 {
            ("ROLLBACK;", Outcome::Refused)
        } else {
            ("COMMIT;", Outcome::Saved)
        };
        let outcome = match shell.run(&format!("{begin} {statements} {end}")).await {
            Ok(_) => outcome,
            Err(text) if text.contains(BUSY) => {
                _ = shell.run("ROLLBACK;").await;
                Outcome::Refused
            }
            Err(text) => {
                self.excuse(&text);
                Outcome::Unknown
            }
        };
        self.record.send_modify(|record| {
            record.attempts.insert(id, Attempt { statements, outcome, began_after });
            record.saved.extend((outcome == Outcome::Saved).then_some(id));
        });
        outcome
    }

    /// Each transaction rests after its first read, so that commits and faults fall into it.
    pub async fn read(&self, rig: &Rig) {
        let mut shell = rig.open(NAME).await;
        while !self.stop.is_cancelled() {
            let reading = async {
                shell.run("BEGIN; SELECT max(serial) FROM transfers;").await?;
                sleep(Duration::from_millis(50)).await;
                let lsn = shell.run("PRAGMA tidewell_lsn;").await?.parse().unwrap();
                Ok::<_, String>((lsn, shell.run(SUMMARY).await?))
            };
            match reading.await {
                Ok(reading) => self.record.send_modify(|record| record.readings.push(reading)),
                Err(text) => self.record.send_modify(|record| record.surprises.push(text)),
            }
            _ = shell.run("ROLLBACK;").await;
        }
    }

    fn excuse(&self, error: &str) {
        if !error.contains("disk I/O error") && !error.contains("was killed") {
            self.record.send_modify(|record| record.surprises.push(error.into()));
        }
    }
}
