//! What a request over loopback costs the thread that makes it.
//!
//! Most of that is the kernel's work to wake the server, which takes 4 µs on one virtual machine and
//! 14 µs on another. So it decides how many threads the reads need.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::thread;

use super::cores::pin_thread;
use crate::record::now;

const MEASURED_S: f64 = 0.02;
/// The host places each core differently, and changes that within seconds.
const PAIRS_OF_CORES: usize = 5;
/// Long enough for the answering core to go to sleep.
const PAUSE_S: f64 = 50e-6;

/// The time to send a request to a core that sleeps and to take its answer, between the best of a few
/// pairs of `cpus`.
pub fn request_cost_s(cpus: &[usize]) -> io::Result<f64> {
    let mut pairs = cpus.iter().zip(cpus.iter().rev()).take(PAIRS_OF_CORES.min(cpus.len() / 2));
    pairs.try_fold(f64::INFINITY, |least, (&a, &b)| Ok(least.min(median_cost_s(a, b)?)))
}

fn median_cost_s(asking_cpu: usize, answering_cpu: usize) -> io::Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let asker = TcpStream::connect(listener.local_addr()?)?;
    let (mut answerer, _) = listener.accept()?;
    thread::scope(|scope| {
        scope.spawn(move || {
            pin_thread(&[answering_cpu]);
            while answerer.read_exact(&mut [0]).and_then(|()| answerer.write_all(&[0])).is_ok() {}
        });
        let costs = scope.spawn(move || {
            pin_thread(&[asking_cpu]);
            time_requests(asker)
        });
        let mut costs = costs.join().expect("it does not panic")?;
        costs.sort_by(f64::total_cmp);
        Ok(costs[costs.len() / 2])
    })
}

fn time_requests(mut asker: TcpStream) -> io::Result<Vec<f64>> {
    let (end, mut costs) = (now() + MEASURED_S, Vec::new());
    while costs.is_empty() || now() < end {
        let began = now();
        asker.write_all(&[0])?;
        let sent = now();
        while now() < sent + PAUSE_S {}
        // This wait for an answer that is late is not part of the cost.
        asker.peek(&mut [0])?;
        let answered = now();
        asker.read_exact(&mut [0])?;
        costs.push(sent - began + now() - answered);
    }
    Ok(costs)
}
