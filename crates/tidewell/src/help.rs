//! What helps with typing a command: the examples in `--help`, and completions for shells.

use anyhow::Result;
use clap::Command;
use clap_complete::{Shell, generate};

use crate::output;

/// For each command a paragraph: its name, and then its examples.
const EXAMPLES: &str = include_str!("examples.txt");

#[derive(clap::Args)]
pub struct Completions {
    /// The shell
    shell: Shell,
}

pub fn print_completions(Completions { shell }: Completions, mut command: Command) -> Result<()> {
    let mut script = Vec::new();
    generate(shell, &mut command, "tidewell", &mut script);
    output::write(&script)
}

/// Ends the help of `command`, whose whole name is `name`, and of all below it, with examples.
pub fn with_examples(command: Command, name: &str) -> Command {
    let mut paragraphs = EXAMPLES.split("\n\n").filter_map(|it| it.trim_end().split_once('\n'));
    let style = *command.get_styles().get_header();
    let command = match paragraphs.find(|&(heading, _)| heading == name) {
        Some((_, examples)) => command.after_help(format!("{style}Examples:{style:#}\n{examples}")),
        None => command,
    };
    command.mut_subcommands(|subcommand| {
        let name = format!("{name} {}", subcommand.get_name());
        with_examples(subcommand, &name)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_examples_and_every_argument_a_description() {
        let mut commands = vec![crate::grammar()];
        while let Some(command) = commands.pop() {
            assert!(command.get_after_help().is_some(), "{command} has no examples");
            for argument in command.get_arguments() {
                assert!(argument.get_help().is_some(), "{command}: {}", argument.get_id());
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }

    #[test]
    fn every_example_is_a_valid_command() {
        for example in EXAMPLES.lines().filter(|line| line.starts_with(' ')) {
            let words = shlex::split(example).unwrap().into_iter().take_while(|word| word != ">");
            if let Err(misuse) = crate::grammar().try_get_matches_from(words) {
                panic!("{example}: {misuse}");
            }
        }
    }
}
