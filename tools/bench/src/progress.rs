//! Tells a person what a run is doing: a bar on a terminal, and otherwise a line for each stage.

use std::collections::HashSet;
use std::fmt::Display;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

const TEMPLATE: &str = "{prefix:<28} {bar:24} {percent:>3}% {elapsed:>4}  {wide_msg}";

#[derive(Debug)]
pub struct Progress {
    bar: ProgressBar,
    /// The topics that have had their one note.
    noted: Mutex<HashSet<String>>,
}

impl Progress {
    pub fn new() -> Progress {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style);
        if !bar.is_hidden() {
            bar.enable_steady_tick(Duration::from_millis(250));
        }
        Progress { bar, noted: Mutex::default() }
    }

    pub fn stage(&self, name: &str, steps: usize) {
        if self.bar.is_hidden() {
            eprintln!("{:6.1} s  {name}", self.bar.elapsed().as_secs_f64());
        }
        self.bar.set_prefix(name.to_owned());
        self.bar.set_message("");
        self.bar.set_length(steps as u64);
        self.bar.set_position(0);
    }

    pub fn step(&self) {
        self.bar.inc(1);
    }

    pub fn detail(&self, detail: String) {
        self.bar.set_message(detail);
    }

    /// Prints `text`, unless there has been a note on the same topic.
    pub fn note(&self, topic: &str, text: impl Display) {
        let mut noted = self.noted.lock();
        if !noted.contains(topic) {
            noted.insert(topic.into());
            self.bar.suspend(|| eprintln!("note: {topic}: {text}"));
        }
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}
