//! The bank's statements, and the record of what its clients were told.

use std::collections::BTreeMap;
use std::fmt;

pub const ACCOUNTS: u64 = 2000;
pub const TOTAL: u64 = ACCOUNTS * 100;

/// The accounts fill some fifty pages, so that a transfer changes several.
pub const SCHEMA: &str = "PRAGMA auto_vacuum=FULL; BEGIN; \
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance, owner); \
    CREATE INDEX by_balance ON accounts(balance); \
    INSERT INTO accounts SELECT value, 100, printf('%200d', value) FROM generate_series(1, 2000); \
    CREATE TABLE transfers(serial INTEGER PRIMARY KEY, id, amount); \
    CREATE TABLE receipts(serial INTEGER PRIMARY KEY, text); COMMIT;";

/// The number of transfers, the sum of the balances, and a hash of who has what.
pub const SUMMARY: &str = "SELECT (SELECT count(*) FROM transfers), sum(balance), \
    sum(balance * (id * id % 1009)) FROM accounts NOT INDEXED;";

/// A share of the payer's balance, so that the order of transfers shows. Receipts come and go,
/// which makes the file grow and shrink.
pub fn transfer(id: u64, random: &mut fastrand::Rng) -> String {
    let (from, to) = (random.u64(1..=ACCOUNTS), random.u64(1..=ACCOUNTS));
    let (share, receipt_bytes, kept) = (random.u8(2..5), random.u32(..30_000), random.u8(1..));
    let amount = "(SELECT amount FROM transfers ORDER BY serial DESC LIMIT 1)";
    format!(
        "INSERT INTO transfers SELECT NULL, {id}, balance / {share} FROM accounts WHERE id = {from}; \
         UPDATE accounts SET balance = balance - {amount} WHERE id = {from}; \
         UPDATE accounts SET balance = balance + {amount} WHERE id = {to}; \
         INSERT INTO receipts VALUES (NULL, printf('%{receipt_bytes}d', {id})); \
         DELETE FROM receipts WHERE serial <= last_insert_rowid() - {kept};"
    )
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// Confirmed, under any level.
    Saved,
    /// Busy, or rolled back on purpose.
    Refused,
    /// An I/O error, or the writer was killed.
    Unknown,
}

pub struct Attempt {
    pub statements: String,
    pub outcome: Outcome,
    /// How many transfers had been saved when this one began.
    pub began_after: usize,
}

#[derive(Default)]
pub struct Record {
    pub attempts: BTreeMap<u64, Attempt>,
    /// The ids of the saved transfers, in the order of their confirmations.
    pub saved: Vec<u64>,
    /// The position and the summary of each of the reader's transactions.
    pub readings: Vec<(u64, String)>,
    /// Errors that the documents do not allow.
    pub surprises: Vec<String>,
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut outcomes = BTreeMap::<_, u32>::new();
        self.attempts.values().for_each(|it| *outcomes.entry(it.outcome).or_default() += 1);
        write!(f, "transfers: {outcomes:?}; readings: {}", self.readings.len())
    }
}
