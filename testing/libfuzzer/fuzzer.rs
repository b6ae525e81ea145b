//! Runs the target that `TARGET` names under libFuzzer.
//!
//! With `SEEDS=DIRECTORY` it writes each target's seeds to a directory of its name there instead.

#![no_main]

use std::alloc::System;
use std::sync::LazyLock;
use std::{env, fs, process};

use cap::Cap;
use tidewell_fuzz::{TARGETS, Target, make_extreme};

/// libFuzzer's own limit needs a sanitizer, and without one misses memory that is never touched.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 128 << 20);

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("TARGET must name a target")
});

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| (TARGET.seeds)());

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

libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], length: usize, most: usize, seed: u32| {
    let mut random = fastrand::Rng::with_seed(seed.into());
    // Most of what libFuzzer keeps is malformed, so now and then start again from what is not.
    let fresh = random.choice(SEEDS.iter()).filter(|it| it.len() <= most && random.u8(..8) == 0);
    let mut input = fresh.map_or(&buffer[..length], Vec::as_slice).to_vec();
    let is_extreme = random.u8(..3) == 0;
    if is_extreme {
        make_extreme(&mut input, &mut random);
    }
    input.truncate(most);
    buffer[..input.len()].copy_from_slice(&input);
    if is_extreme { input.len() } else { libfuzzer_sys::fuzzer_mutate(buffer, input.len(), most) }
});
