//! How answers look: JSON for programs, aligned tables for people.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tidewell_types::PageNo;

/// The choice of format, which every command that answers takes.
#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Answer in JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Prints `answer` as JSON, or else the text for people.
    pub fn print(self, answer: &impl Serialize, text: impl fmt::Display) -> Result<()> {
        if self.json { say(serde_json::to_string_pretty(answer)?) } else { say(text) }
    }
}

/// Standard output was closed, as `head` does. That is no failure.
#[derive(Debug)]
pub struct ReaderLeft;

impl fmt::Display for ReaderLeft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("standard output was closed")
    }
}

pub fn write(bytes: &[u8]) -> Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        Err(why) if why.kind() == io::ErrorKind::BrokenPipe => Err(anyhow::Error::msg(ReaderLeft)),
        written => Ok(written?),
    }
}

pub fn say(line: impl fmt::Display) -> Result<()> {
    write(format!("{line}\n").as_bytes())
}

/// Prints the line that launchers wait for. A service goes on even if nobody listens.
pub fn announce_ready(url: &str) {
    _ = say(format_args!("ready {url}"));
}

pub fn size(bytes: u64) -> String {
    DecimalBytes(bytes).to_string()
}

pub fn utc_time(unix_ms: u64) -> String {
    // The format ends with the year 9999.
    let seconds = (unix_ms / 1000).min(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

/// What the API calls a variant that has no fields.
pub fn json_name(variant: &impl Serialize) -> String {
    serde_json::to_string(variant).unwrap_or_default().replace('"', "")
}

pub fn page_range(first: PageNo, last: PageNo) -> String {
    if last.0 == u64::MAX { format!("{first}-end") } else { format!("{first}-{last}") }
}

/// Shows what is going on while `work` runs, if standard error is a terminal.
pub async fn doing<T>(what: impl Into<Cow<'static, str>>, work: impl Future<Output = T>) -> T {
    let _shown = spinner(what);
    work.await
}

/// A sign of life on standard error, if that is a terminal. It is erased when it is dropped.
pub fn spinner(what: impl Into<Cow<'static, str>>) -> ProgressBar {
    progress(what.into(), "{spinner} {msg} ({elapsed})")
}

/// The same with a bar, for work whose `units` can be counted.
pub fn bar(what: impl Into<Cow<'static, str>>, units: &str) -> ProgressBar {
    let template = format!("{{spinner}} {{msg}} {{bar:30}} {{pos}}/{{len}} {units} ({{elapsed}})");
    progress(what.into(), &template)
}

fn progress(what: Cow<'static, str>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are constants");
    let shown = ProgressBar::no_length().with_style(style).with_message(what);
    shown.tick();
    shown.enable_steady_tick(Duration::from_millis(100));
    shown.with_finish(ProgressFinish::AndClear)
}

/// Lines up rows under their headings. A column of numbers is aligned to the right.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let mut lines = vec![String::new(); rows.len()];
    for column in 0..N {
        let cells = || rows.iter().map(|row| &row[column]);
        let width = cells().map(String::len).max().unwrap_or(0);
        let numbers = cells().skip(1).all(|cell| is_number(cell));
        for (line, cell) in lines.iter_mut().zip(cells()) {
            *line +=
                &if numbers { format!("{cell:>width$}  ") } else { format!("{cell:width$}  ") };
        }
    }
    lines.iter().map(|line| line.trim_end()).collect::<Vec<_>>().join("\n")
}

/// Lines up values after their labels.
pub fn fields<const N: usize>(fields: [(&str, String); N]) -> String {
    let width = fields.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
    fields.map(|(label, value)| format!("{label:width$}  {value}")).join("\n")
}

fn is_number(cell: &str) -> bool {
    cell.split([' ', '%']).next().is_some_and(|first| first == "-" || first.parse::<f64>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_aligned_left_and_numbers_right() {
        let rows = [["a", "1.20 MB", "x"], ["longer name", "7 B", "y"]];
        let lines = table(["NAME", "SIZE", "NOTE"], rows.map(|row| row.map(String::from)));
        let expected =
            ["NAME            SIZE  NOTE", "a            1.20 MB  x", "longer name      7 B  y"];
        assert_eq!(lines, expected.join("\n"));
    }
}
