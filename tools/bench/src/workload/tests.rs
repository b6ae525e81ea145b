use super::*;

const LEAST: &str = r#"
    [cluster]
    disk_mb = 100
    memory_mb = 100.5
    [[phase]]
    name = "p"
    seconds = 10
    [[group]]
    name = "a"
"#;

fn with(more: &str) -> Result<Workload, Error> {
    Workload::parse(&format!("{LEAST}{more}"))
}

#[test]
fn every_workload_in_the_repository_parses() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/workloads");
    let files: Vec<_> = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap()).collect();
    assert!(files.len() >= 12);
    for file in files {
        let parsed = Workload::parse(&std::fs::read_to_string(file.path()).unwrap());
        assert!(parsed.is_ok(), "{file:?}: {parsed:?}");
    }
}

#[test]
fn kinds_left_out_of_a_mix_weigh_nothing() {
    let mix = with("mix = { add = 1 }").unwrap().groups[0].mix;
    assert_eq!(mix, Mix { image: 0.0, patch: 0.0, add: 1.0, shift: 0.0 });
}

#[test]
fn what_the_format_does_not_allow_is_refused_by_name() {
    let event = "[[event]]\nname = 'e'\nat_s = 1\n";
    let borrower = "[[group]]\nname = 'b'\ntenants_of = 'a'\n";
    for (more, named) in [
        ("colour = 1".to_owned(), "colour"),
        ("mix = { delete = 1 }".to_owned(), "delete"),
        ("mix = {}".to_owned(), "mix"),
        ("compress = 1.5".to_owned(), "compress"),
        ("awake = nan".to_owned(), "awake"),
        ("server = 1".to_owned(), "server"),
        ("lsn = 'expired'".to_owned(), "retain_mb"),
        ("tenants_of = 'a'".to_owned(), "tenants_of"),
        ("[store]\nlatency = 1".to_owned(), "latency"),
        ("[maximum]".to_owned(), "maximum"),
        ("[[group]]\nname = 'a'".to_owned(), "more than one"),
        ("[[group]]\nname = 'A'".to_owned(), "name"),
        ("[[group]]\npages = 1".to_owned(), "name"),
        ("[[phase]]\nname = 'q'\nseconds = 1\nreads = { z = 1 }".to_owned(), "no group z"),
        (format!("{borrower}warm = true"), "warm"),
        (format!("{borrower}[[phase]]\nname = 'q'\nseconds = 1\ningest = {{ b = 1 }}"), "ingest"),
        (format!("{event}action = 'kill'"), "server"),
        (format!("{event}action = 'busy_cores'\nserver = 0\nfor_s = 1\ncount = 17"), "count"),
        (format!("{event}action = 'busy_disk'\nfor_s = 1"), "readers or writers"),
        (format!("{event}action = 'explode'"), "explode"),
        (format!("{event}action = 'migrate'\ngroup = 'a'\nto = 1"), "to must"),
        (format!("{event}action = 'store'\nset = {{ up = true }}"), "up"),
    ] {
        let refusal = with(&more).expect_err(&more).to_string();
        assert!(refusal.contains(named), "{more}: {refusal}");
    }
}

#[test]
fn an_override_keeps_the_keys_that_it_does_not_name() {
    let store = with("[store]\nstall = 0.5").unwrap().store;
    let overridden = store.overridden(&toml::toml! { latency_ms = 7 }).unwrap();
    assert_eq!(overridden, Store { stall: 0.5, latency_ms: 7.0, ..Store::default() });
}
