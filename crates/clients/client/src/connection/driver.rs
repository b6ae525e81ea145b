//! The task that owns a connection's socket and its one timer.
//!
//! Each turn sends what has gathered, takes what has arrived, and looks at the clock. However the
//! task ends, even with its runtime, the link is closed, so that no call waits for ever.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use tidewell_net::{Network, Stream};
use tidewell_protocol::wire::{CONNECTION_ID, Frame, FrameError, GREETING, Request, Response};
use tidewell_types::{ClusterId, Malformed};
use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::io::poll_read_buf;

use super::link::{Agenda, Link, PING_ID};
use super::liveness::{Liveness, Verdict};

/// The receive buffer starts small, for there may be thousands, and doubles whenever it is filled.
const FIRST_BUFFER_BYTES: usize = 32 << 10;
const LARGEST_BUFFER_BYTES: usize = 512 << 10;
/// A send buffer that one enormous entry grew beyond this is not kept.
const KEPT_SEND_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("it was closed")]
    Closed,
    #[error("the server fell silent")]
    Silent,
    #[error("the server broke the protocol: {0}")]
    Malformed(#[from] Malformed),
    #[error("{0}")]
    Frame(#[from] FrameError),
    #[error("the server ended it with {0}")]
    Refused(tidewell_types::Error),
}

pub(super) struct Driver {
    link: Arc<Link>,
    sending: BytesMut,
    send_is_blocked: bool,
    received: BytesMut,
    buffer_bytes: usize,
    greeted: bool,
    liveness: Liveness,
    /// Whether a ping is given the time that the appends ahead of it may need.
    is_patient: bool,
    timer: Pin<Box<Sleep>>,
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.link.close("its runtime shut down", false);
    }
}

impl Driver {
    pub fn new(link: Arc<Link>, cluster: Option<ClusterId>, is_patient: bool) -> Self {
        let mut sending = BytesMut::from(&GREETING[..]);
        // Its answer is a pong, which no call waits for.
        cluster.inspect(|&cluster| Request::Cluster(cluster).encode(PING_ID, &mut sending));
        Driver {
            link,
            sending,
            send_is_blocked: false,
            received: BytesMut::new(),
            buffer_bytes: FIRST_BUFFER_BYTES,
            greeted: false,
            liveness: Liveness::Idle,
            is_patient,
            timer: Box::pin(sleep_until(Instant::now())),
        }
    }

    pub async fn run(mut self, network: Network) {
        let address = self.link.address.to_string();
        let mut connecting = pin!(network.connect(&address));
        let mut socket = None;
        let mut step = |context: &mut Context| {
            if socket.is_none()
                && let Poll::Ready(stream) = connecting.as_mut().poll(context)?
            {
                socket = Some(stream);
            }
            self.turn(socket.as_mut(), context)
        };
        let ended = poll_fn(|context| step(context).map_or_else(Poll::Ready, |()| Poll::Pending));
        let failure = ended.await;
        self.link.close(&failure.to_string(), matches!(failure, Failure::Silent));
    }

    fn turn(&mut self, socket: Option<&mut Stream>, cx: &mut Context) -> Result<(), Failure> {
        let now = Instant::now();
        let agenda =
            self.link.check_in(cx.waker(), &mut self.sending, now).ok_or(Failure::Closed)?;
        if !self.sending.is_empty() {
            self.liveness.sent(now);
        }
        if let Some(socket) = socket {
            self.send(socket, cx, now)?;
            if agenda.more_to_send && self.sending.is_empty() {
                cx.waker().wake_by_ref();
            }
            self.receive(socket, cx, now)?;
        }
        self.keep_time(agenda, cx, now)
    }

    fn send(&mut self, socket: &mut Stream, cx: &mut Context, now: Instant) -> io::Result<()> {
        while !self.sending.is_empty() {
            let Poll::Ready(count) = Pin::new(&mut *socket).poll_write(cx, &self.sending)? else {
                self.send_is_blocked = true;
                break;
            };
            // A ping cannot pass a long append on a slow link, but a full socket that drains shows
            // that the server is reading. A write that never blocked shows nothing.
            if std::mem::take(&mut self.send_is_blocked) {
                self.liveness.heard(now);
            }
            self.sending.advance(count);
            if self.sending.is_empty() && self.sending.try_reclaim(KEPT_SEND_BYTES) {
                self.sending = BytesMut::new();
            }
        }
        // TLS may have kept some back.
        let _ = Pin::new(socket).poll_flush(cx)?;
        Ok(())
    }

    fn receive(
        &mut self,
        socket: &mut Stream,
        cx: &mut Context,
        now: Instant,
    ) -> Result<(), Failure> {
        while socket.poll_read_ready(cx)?.is_ready() {
            self.make_room();
            let room = self.received.capacity() - self.received.len();
            let Poll::Ready(count) = poll_read_buf(Pin::new(&mut *socket), cx, &mut self.received)?
            else {
                break;
            };
            if count == 0 {
                return Err(Failure::Closed);
            }
            self.liveness.heard(now);
            self.hand_out()?;
            if count == room {
                // More is waiting. Callers run first, so that they use their pages while those are
                // in the processor's cache, and let go of the buffer in time for it to be reused.
                self.buffer_bytes = LARGEST_BUFFER_BYTES.min(2 * self.buffer_bytes);
                cx.waker().wake_by_ref();
                break;
            }
        }
        Ok(())
    }

    /// Pages point into the buffer, so it is reused from its start only if none of them is alive.
    fn make_room(&mut self) {
        let rewound = self.received.is_empty() && self.received.try_reclaim(self.buffer_bytes);
        if !rewound && self.received.capacity() - self.received.len() < self.buffer_bytes / 8 {
            self.received.reserve(self.buffer_bytes);
        }
    }

    fn hand_out(&mut self) -> Result<(), Failure> {
        if !self.greeted {
            if !self.received.iter().zip(&GREETING).all(|(got, expected)| got == expected) {
                return Err(Malformed("its greeting is not that of version 2").into());
            }
            if self.received.len() < GREETING.len() {
                return Ok(());
            }
            self.received.advance(GREETING.len());
            self.greeted = true;
            self.link.greeted();
        }
        while let Some(frame) = Frame::split_from(&mut self.received)? {
            match (frame.id, Response::decode(&frame)?) {
                (CONNECTION_ID, Response::Refused { error, .. }) => {
                    return Err(Failure::Refused(error));
                }
                (id, response) => self.link.answer(id, response),
            }
        }
        Ok(())
    }

    /// The timer is only ever brought forward. On a busy connection the alarm keeps receding, and
    /// it costs less to let the timer ring early twice a second than to move it with each response.
    fn keep_time(
        &mut self,
        Agenda { first_deadline, window_alarm, .. }: Agenda,
        cx: &mut Context,
        now: Instant,
    ) -> Result<(), Failure> {
        let alarms = [self.liveness.alarm(), first_deadline, window_alarm];
        let Some(alarm) = alarms.into_iter().flatten().min() else {
            return Ok(());
        };
        if alarm > now {
            if alarm < self.timer.deadline() || self.timer.deadline() <= now {
                self.timer.as_mut().reset(alarm);
            }
            if self.timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
            return Ok(());
        }
        if first_deadline.is_some_and(|deadline| deadline <= now) {
            self.link.expire(now);
        }
        match self.liveness.judge(now, !self.greeted || self.link.has_calls()) {
            Verdict::Wait => {}
            Verdict::Ping => {
                Request::Ping.encode(PING_ID, &mut self.sending);
                if self.is_patient {
                    self.liveness.allow(self.link.transfer_time());
                }
            }
            Verdict::Doubt => self.link.doubt(),
            Verdict::GiveUp => return Err(Failure::Silent),
        }
        cx.waker().wake_by_ref();
        Ok(())
    }
}
