//! `tidewell demo`.

use std::fs;

use tempfile::TempDir;

use crate::shell::Shell;

#[tokio::test]
async fn the_demo_passes_on_a_machine_that_has_a_proxy() {
    let nowhere = "http://127.0.0.1:1";
    let variables =
        [("http_proxy", nowhere), ("HTTP_PROXY", nowhere), ("no_proxy", ""), ("NO_PROXY", "")];
    let story = Shell(variables.map(|(name, value)| (name.into(), value.into())).into());
    assert!(story.text("demo").await.ends_with("Not one byte was wrong.\n"));
}

#[tokio::test]
async fn the_demo_passes_and_leaves_neither_files_nor_processes() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().to_str().unwrap();
    // A bare machine has no CA certificates.
    let variables = [("TMPDIR", path), ("SSL_CERT_FILE", "/dev/null"), ("SSL_CERT_DIR", path)];
    let story = Shell(variables.map(|(name, value)| (name.into(), value.into())).into());
    let story = story.text("demo").await;
    assert!(story.ends_with("Not one byte was wrong.\n"), "{story}");
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);
    for process in fs::read_dir("/proc").unwrap().flatten() {
        let command = fs::read(process.path().join("cmdline")).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&command).contains(path));
    }
}
