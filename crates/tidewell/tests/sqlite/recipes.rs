//! The manual's recipes for import and export, as they are written.

use tokio::process::Command;

use crate::rig::Rig;
use crate::shell::extension;

const MANUAL: &str = include_str!("../../../../docs/sqlite-recipes.md");

async fn succeeds(rig: &Rig, name: &str) -> bool {
    let (_, rest) = MANUAL.split_once(&format!("```sh {name}\n")).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", rest.split_once("```").unwrap().0]).current_dir(rig.dir.path());
    shell.env("EXTENSION", extension()).env("TIDEWELL_URL", rig.cluster.url());
    shell.output().await.unwrap().status.success()
}

#[tokio::test]
async fn a_recipe_fails_and_makes_no_copy_unless_its_source_opens() {
    let rig = Rig::for_sqlite(1).await;
    assert!(!succeeds(&rig, "export").await);
    assert!(!rig.dir.path().join("copy.db").exists());
    assert!(!succeeds(&rig, "import").await);
    rig.tenant("shop").marks().await.unwrap_err();

    rig.local("shop.db").await.ok("CREATE TABLE orders AS SELECT 'tea' AS item;").await;
    assert!(succeeds(&rig, "import").await);
    assert!(succeeds(&rig, "export").await);
    assert_eq!(rig.local("copy.db").await.ok("SELECT * FROM orders;").await, "tea");
}
