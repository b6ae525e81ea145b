//! Runs every target briefly, so that none can fall behind the format that it is for.

use std::sync::atomic::{AtomicBool, Ordering};

use tidewell_fuzz::TARGETS;

const MUTANTS: usize = 150;

/// A runtime swallows the panics of its tasks, but they are findings too.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn every_target_accepts_its_seeds_and_gets_changed_ones_past_their_checksums() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Ordering::Relaxed);
        report(panic);
    }));
    for target in TARGETS {
        let (name, seeds, mut random) =
            (target.name, (target.seeds)(), fastrand::Rng::with_seed(1));
        for (number, seed) in seeds.iter().enumerate() {
            assert!((target.run)(seed), "{name} refuses its seed {number}");
        }
        let mutants = (0..MUTANTS).map(|_| {
            let mut mutant = random.choice(&seeds).unwrap().clone();
            let at = random.usize(..mutant.len());
            mutant[at] ^= 1 << random.u8(..8);
            mutant
        });
        let accepted = mutants.filter(|mutant| (target.run)(mutant)).count();
        println!("{name} accepts {accepted} of {MUTANTS} mutants");
        assert!(!HAS_PANICKED.load(Ordering::Relaxed), "a task of {name} panicked");
        assert!((1..MUTANTS).contains(&accepted), "{name} accepts {accepted} mutants");
    }
}
