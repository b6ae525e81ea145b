//! Runs the target that `TARGET` names under libFuzzer.
//!
//! With `SEEDS=DIRECTORY` it writes each target's seeds to a directory of its name there instead.

#![no_main]

use std::alloc::System;
use std::sync::LazyLock;
use std::{env, fs, process};

use cap::Cap;
use tidewell_fuzz::{TARGETS, Target};

/// libFuzzer's own limit needs a sanitizer, and without one misses memory that is never touched.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 128 << 20);

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("TARGET must name a target")
});

fn write_seeds_if_asked() {
    let Ok(corpus) = env::var("SEEDS") else { return };
    for Target { name, seeds, .. } in TARGETS {
        fs::create_dir_all(format!("{corpus}/{name}")).unwrap();
        for (number, seed) in seeds().into_iter().enumerate() {
            fs::write(format!("{corpus}/{name}/seed-{number}"), seed).unwrap();
        }
        println!("{name}");
    }
    process::exit(0);
}

libfuzzer_sys::fuzz_target!(init: write_seeds_if_asked(), |input: &[u8]| {
    (TARGET.run)(input);
});
