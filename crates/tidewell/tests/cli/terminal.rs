//! What a person at a terminal gets and a script does not: questions, and progress.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;

use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::shell::{Shell, Site, TIDEWELL};

/// Runs `line` on a terminal and types `keys`. Returns whether it succeeded, and all that it showed.
async fn typing(shell: &Shell, line: &str, keys: &str) -> (bool, String) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut screen = File::from(openpt(flags).unwrap());
    grantpt(&screen).and_then(|()| unlockpt(&screen)).unwrap();
    let end = || ioctl_tiocgptpeer(&screen, flags).unwrap();
    let mut child = Command::new(TIDEWELL)
        .args(line.split(' '))
        .envs(shell.0.clone())
        .env("TERM", "xterm")
        .stdin(end())
        .stdout(end())
        .stderr(end())
        .spawn()
        .unwrap();
    screen.write_all(keys.as_bytes()).unwrap();
    let watch = move || {
        let mut shown = Vec::new();
        // A terminal ends with an error, once its last user has gone.
        _ = screen.read_to_end(&mut shown);
        (child.wait().unwrap().success(), String::from_utf8(shown).unwrap())
    };
    tokio::task::spawn_blocking(watch).await.unwrap()
}

#[tokio::test]
async fn nothing_is_destroyed_at_a_terminal_until_it_is_confirmed() {
    let Site { shell, .. } = &Site::new(3).await;
    shell.text("tenant create a --server 0").await;
    shell.text("append a --page 7 --patch hello --lsn 10").await;
    let before = shell.json("tenant show a").await;
    let deeds = [
        ("tenant horizon a 10", "yes\n"),
        ("tenant retention a --keep 1d", "yes\n"),
        ("tenant migrate a --server 1 --force", "yes\n"),
        ("node remove 0", "yes\n"),
        ("tenant delete a", "a\n"),
    ];
    for (line, _) in deeds {
        let (succeeded, shown) = typing(shell, line, "no\n").await;
        assert!(!succeeded && shown.contains("nothing was changed"), "{line}: {shown}");
    }
    assert_eq!(shell.json("tenant show a").await, before);

    for line in ["tenant retention a --keep 90d", "node remove 2 --yes"] {
        let (succeeded, shown) = typing(shell, line, "no\n").await;
        assert!(succeeded && !shown.contains("to go on"), "{line}: {shown}");
    }
    for (line, keys) in deeds {
        let (succeeded, shown) = typing(shell, line, keys).await;
        assert!(succeeded && shown.contains("to go on"), "{line}: {shown}");
    }
    shell.fails("tenant show a", "no_such_tenant").await;
}

#[tokio::test]
async fn long_work_shows_progress_on_a_terminal_and_nowhere_else() {
    let Site { shell, cluster, .. } = &Site::new(2).await;
    shell.text("tenant create a --server 0").await;
    let scrub = format!("scrub --store {}", cluster.store_url());
    for (line, words) in [
        ("tenant migrate a --server 1", "moving a"),
        ("node drain 1", "draining server 1"),
        ("node fill 1", "filling"),
        (&scrub, "scrubbing"),
    ] {
        let (succeeded, shown) = typing(shell, line, "").await;
        assert!(succeeded && shown.contains(words), "{line}: {shown}");
        assert_eq!(shell.run(line, b"").await.stderr, b"", "{line}");
    }
}

#[tokio::test]
async fn bash_completes_commands_and_flags() {
    let script = Shell::default().text("completions bash").await;
    for (words, expected) in [("tenant mig", "migrate\n"), ("get --exp", "--explain\n")] {
        let (previous, last) = words.split_once(' ').unwrap();
        let ask = format!(
            "COMP_WORDS=(tidewell {words}) COMP_CWORD=2; _tidewell tidewell {last} {previous}; \
             echo ${{COMPREPLY[@]}}"
        );
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, script.clone() + &ask).unwrap();
        let output = Command::new("bash").arg(file.path()).output().unwrap();
        assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
    }
}
