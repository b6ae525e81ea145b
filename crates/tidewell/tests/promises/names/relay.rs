//! A relay that loses or delays one HTTP request, or its answer, while something else happens.

use std::sync::{Arc, Mutex};

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    DelayRequest,
    LoseRequest,
    /// Loses the first answer that is not a redirect.
    LoseAnswer,
}

struct Trap {
    /// How many requests that begin with `start` have yet to come, including the one that is meant.
    awaited: usize,
    start: &'static str,
    fault: Fault,
    sprung: oneshot::Sender<()>,
    released: oneshot::Receiver<()>,
}

#[derive(Default)]
struct Shared {
    trap: Option<Trap>,
    request_lines: Vec<String>,
}

pub struct Relay {
    pub url: String,
    shared: Arc<Mutex<Shared>>,
}

impl Relay {
    pub fn start(door: TcpListener, target_url: &str) -> Relay {
        let url = format!("http://{}", door.local_addr().unwrap());
        let (relay, behind) =
            (Relay { url, shared: Arc::default() }, target_url.replace("http://", ""));
        let shared = relay.shared.clone();
        tokio::spawn(async move {
            while let Ok((caller, _)) = door.accept().await {
                tokio::spawn(pass(caller, behind.clone(), shared.clone()));
            }
        });
        relay
    }

    /// Makes `call`, whose request begins with `start`. The fault lasts while `meanwhile` runs.
    pub async fn interrupt<T>(
        &self,
        start: &'static str,
        fault: Fault,
        call: impl Future<Output = T>,
        meanwhile: impl Future<Output = ()>,
    ) -> T {
        self.interrupt_nth(1, start, fault, call, meanwhile).await
    }

    /// The same for the `nth` such request, counted from 1.
    pub async fn interrupt_nth<T>(
        &self,
        nth: usize,
        start: &'static str,
        fault: Fault,
        call: impl Future<Output = T>,
        meanwhile: impl Future<Output = ()>,
    ) -> T {
        let ((sprung, has_sprung), (release, released)) = (oneshot::channel(), oneshot::channel());
        self.shared.lock().unwrap().trap =
            Some(Trap { awaited: nth, start, fault, sprung, released });
        let call = async {
            let outcome = Box::pin(call).await;
            self.shared.lock().unwrap().trap = None;
            outcome
        };
        let meanwhile = async {
            has_sprung.await.expect("the call sent no such request");
            Box::pin(meanwhile).await;
            drop(release);
        };
        tokio::join!(call, meanwhile).0
    }

    /// The path and query of each request so far that began with `start`.
    pub fn targets(&self, start: &str) -> Vec<String> {
        let lines = &self.shared.lock().unwrap().request_lines;
        let meant = lines.iter().filter(|line| line.starts_with(start));
        let targets = Vec::from_iter(meant.map(|line| line.split(' ').nth(1).unwrap().to_owned()));
        assert!(!targets.is_empty());
        targets
    }
}

/// The first line of a request or an answer is sent in one piece, at the start of a write.
async fn pass(mut caller: TcpStream, behind: String, shared: Arc<Mutex<Shared>>) -> io::Result<()> {
    let mut target = TcpStream::connect(behind).await?;
    let mut line = String::new();
    loop {
        let (mut call, mut answer) = (Vec::with_capacity(64 << 10), Vec::with_capacity(64 << 10));
        let count = tokio::select! {
            count = caller.read_buf(&mut call) => count?,
            count = target.read_buf(&mut answer) => count?,
        };
        if count == 0 {
            return Ok(());
        }
        let first = String::from_utf8_lossy(&call).lines().next().unwrap_or("").to_owned();
        if first.ends_with("HTTP/1.1") {
            line.clone_from(&first);
            let mut shared = shared.lock().unwrap();
            shared.request_lines.push(first);
            if let Some(trap) = shared.trap.as_mut().filter(|trap| line.starts_with(trap.start)) {
                trap.awaited = trap.awaited.saturating_sub(1);
            }
        }
        let is_final = answer.starts_with(b"HTTP/1.1") && !answer.starts_with(b"HTTP/1.1 307");
        let is_due = |trap: &mut Trap| {
            trap.awaited == 0
                && line.starts_with(trap.start)
                && if trap.fault == Fault::LoseAnswer { is_final } else { !call.is_empty() }
        };
        let trap = shared.lock().unwrap().trap.take_if(is_due);
        if let Some(Trap { fault, sprung, released, .. }) = trap {
            _ = sprung.send(());
            _ = released.await;
            if fault != Fault::DelayRequest {
                return Ok(());
            }
        }
        target.write_all(&call).await?;
        caller.write_all(&answer).await?;
    }
}
