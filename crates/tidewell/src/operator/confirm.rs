//! Asks a person before something is done that cannot be undone. A script is not asked.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};

#[derive(Clone, Copy, clap::Args)]
pub struct Confirm {
    /// Do not ask first; it asks only if standard input is a terminal
    #[arg(long, short)]
    yes: bool,
}

impl Confirm {
    /// Tells the `consequence`, and fails unless the answer is `word`.
    pub fn ask(self, consequence: &str, word: &str) -> Result<()> {
        if self.yes || !io::stdin().is_terminal() {
            return Ok(());
        }
        eprint!("{consequence}\nType {word:?} to go on: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == word, "nothing was changed; answer {word:?}, or give --yes");
        Ok(())
    }
}
