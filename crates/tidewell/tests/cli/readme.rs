//! Does what the README and then the tutorial say, and expects what they say is printed.

use std::fs;
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::timeout;

use crate::shell::{FOR_EVER, Shell, TIDEWELL, lines, next_line, root};

/// These have run already, are running now, or are run by another test.
const BEYOND_THIS_TEST: [&str; 3] = ["cargo build ", "cargo run --release -- demo", "scripts/test"];
const UP: &str = "target/release/tidewell up";
const PRELUDE: &str = r#"set -euo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
prints() { [[ $1 == *"$2"* ]] || { echo "expected $2, and got $1" >&2; exit 1; }; }
"#;

/// One script of all the `sh` and `sql` blocks.
fn script(readme: &str) -> String {
    let mut script = PRELUDE.to_owned();
    for (language, block) in
        readme.split("```").skip(1).step_by(2).flat_map(|it| it.split_once('\n'))
    {
        if language == "sql" {
            let expected = block.lines().filter_map(|line| Some(line.split_once("-- prints ")?.1));
            let expected = expected.collect::<Vec<_>>().join("\n");
            script += &format!("out=$(sqlite3 -bail -init /dev/null <<'SQL'\n{block}SQL\n)\n");
            script += &format!("prints \"$out\" '{expected}'\n");
        }
        let is_run =
            |line: &&str| !BEYOND_THIS_TEST.iter().chain([&UP]).any(|it| line.starts_with(it));
        for line in block.lines().filter(|_| language == "sh").filter(is_run) {
            script += &match line.split_once(" # prints ") {
                Some((command, words)) => format!("out=$({command})\nprints \"$out\" '{words}'\n"),
                None => format!("{line}\n"),
            };
        }
    }
    script
}

#[tokio::test]
async fn every_example_runs_and_prints_what_is_said() {
    let pages = ["README.md", "docs/tutorial.md"];
    let readme = pages.map(|page| fs::read_to_string(root().join(page)).unwrap()).concat();
    let dir = TempDir::new().unwrap();
    let built = dir.path().join("target/release");
    fs::create_dir_all(&built).unwrap();
    symlink(TIDEWELL, built.join("tidewell")).unwrap();
    let extension = "libtidewell_sqlite.so";
    symlink(std::env::current_exe().unwrap().with_file_name(extension), built.join(extension))
        .unwrap();

    assert!(readme.lines().any(|line| line.split(" #").next().unwrap().trim() == UP));
    let data = dir.path().join("tidewell-data");
    let mut up = Shell::default().spawn(&format!("up --port 0 --dir {}", data.display()));
    let url = next_line(&mut lines(up.stdout.take()), "ready ").await;

    let script = script(&readme).replace("http://127.0.0.1:7400", &url);
    assert!(script.matches("\nprints ").count() >= 8, "{script}");
    let mut bash = Command::new("bash");
    bash.args(["-c", &script]).current_dir(&dir).env("TIDEWELL_URL", &url).env("no_proxy", "*");
    let output = timeout(FOR_EVER, bash.kill_on_drop(true).output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn every_link_between_documents_leads_somewhere() {
    for directory in
        ["", "docs", "docs/operating", "testing", "journal"].map(|name| root().join(name))
    {
        let files = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        for file in files.filter(|file| file.extension().is_some_and(|it| it == "md")) {
            let text = fs::read_to_string(&file).unwrap();
            let targets = text.split("](").skip(1).filter_map(|it| it.split([')', '#']).next());
            for target in targets.filter(|target| !target.contains("://")) {
                assert!(directory.join(target).exists(), "{}: {target}", file.display());
            }
        }
    }
}
