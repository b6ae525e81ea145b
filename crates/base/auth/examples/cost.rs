//! Times what a token costs: its first verification, a later one, and the check of one request.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_auth::{Claims, Grants, Keyring, Scope, Signer, Verifier, system_clock};
use tidewell_protocol::wire::Operation;
use tidewell_types::{Lsn, TenantName};

const TENANTS: usize = 4000;

/// The best of several rounds, for each tenant.
fn time(what: &str, rounds: usize, mut work: impl FnMut(usize)) {
    let round = |_| {
        let start = Instant::now();
        (0..TENANTS).for_each(&mut work);
        start.elapsed().as_secs_f64() * 1e9 / TENANTS as f64
    };
    println!("{:>9.1} ns  {what}", (0..rounds).map(round).fold(f64::INFINITY, f64::min));
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let keyring = Keyring::at(directory.path());
    keyring.generate()?;
    let signer = Signer::read(&keyring.signing_key())?;
    let verifier = Arc::new(Verifier::read(&keyring.public_key(), system_clock)?);
    let names = (0..TENANTS).map(|number| format!("tenant-{number}").parse());
    let names = names.collect::<Result<Vec<TenantName>, _>>()?;
    let sign = |scope| signer.sign(&Claims::lasting(scope, Duration::from_secs(3600)));
    let tokens = names.iter().map(|name| sign(Scope::Read(name.clone())));
    let tokens = tokens.collect::<Result<Vec<_>, _>>()?;

    let [mut one, mut many] = [(); 2].map(|()| Grants::new(verifier.clone()));
    let mut present = |at: usize| many.present(&tokens[at], |_, _| Ok(())).unwrap();
    time("a token that is new to the server", 1, &mut present);
    time("one that it has seen", 20, &mut present);
    one.present(&tokens[0], |_, _| Ok(()))?;
    let read = Operation::Read { lsn: Lsn(0), pages: Vec::new() };
    let check = |grants: &Grants, at: usize| _ = black_box(grants.check(&names[at], &read));
    time("a read, with one tenant on the connection", 500, |_| check(&one, black_box(0)));
    time("a read, with 4,000", 500, |at| check(&many, at));
    time("of that, the clock", 500, |_| _ = black_box(system_clock()));
    time("the exact clock", 500, |_| _ = black_box(std::time::SystemTime::now()));
    Ok(())
}
