//! The request log.
//!
//! A request enters it on arrival, so one that is held, stalled or abandoned is there too. A log
//! that is full fails every read rather than leave a request out.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::api::{LoggedRequest, Method};

const MAX_REQUESTS: usize = 1_000_000;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum LogError {
    #[error("the request log is off")]
    Off,
    #[error("the request log overflowed at {MAX_REQUESTS} requests")]
    Overflowed,
}

/// What a request asks for, and how far it has come.
pub struct Request {
    pub access_key: String,
    pub method: Method,
    pub keys: Vec<String>,
    pub range: Option<String>,
    pub progress: Mutex<Progress>,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub status: Option<u16>,
    pub bytes: u64,
}

pub struct RequestLog(Mutex<Result<Vec<Arc<Request>>, LogError>>);

impl Default for RequestLog {
    fn default() -> Self {
        Self(Mutex::new(Err(LogError::Off)))
    }
}

impl RequestLog {
    /// Starts afresh.
    pub fn start(&self) {
        *self.0.lock() = Ok(Vec::new());
    }

    pub fn stop(&self) {
        *self.0.lock() = Err(LogError::Off);
    }

    pub fn record(&self, request: &Arc<Request>) {
        let mut log = self.0.lock();
        match &mut *log {
            Ok(requests) if requests.len() < MAX_REQUESTS => requests.push(request.clone()),
            Ok(_) => *log = Err(LogError::Overflowed),
            Err(_) => {}
        }
    }

    pub fn read(&self) -> Result<Vec<LoggedRequest>, LogError> {
        let requests = self.0.lock().clone()?;
        let lines = requests.iter().flat_map(|request| {
            let Progress { status, bytes } = *request.progress.lock();
            request.keys.iter().map(move |key| LoggedRequest {
                access_key: request.access_key.clone(),
                method: request.method,
                key: key.clone(),
                range: request.range.clone(),
                status,
                bytes,
            })
        });
        Ok(lines.collect())
    }
}
