//! Flow control for the reads of one connection: how many are in flight, and which is sent next.
//!
//! Nothing here does I/O or reads the clock. There are two limits, both in pages.
//!
//! - **The window** limits reads that the server has not *reached*. A server takes requests off a
//!   connection in order, so any answer shows that it has reached all that were sent earlier. Reads
//!   that wait there for log or for the store therefore leave the window as soon as a later request
//!   is answered, and a ping (the *probe*) makes sure that one is. The reads for a server that is
//!   frozen or behind stay in the client, where they can still be reordered or given up.
//! - **The backlog's limit** is on unanswered reads that were already old when they were sent. A
//!   server cannot tell them from new ones, so they are given to it only as fast as it answers
//!   them. They too might be waiting for log or for the store, so the count starts again now and
//!   then. Each `overloaded` on the connection halves this limit, and time raises it again (AIMD).
//!
//! New reads go before old ones, except that one old read may always be in flight. Old reads that the
//! server has refused as `overloaded` go last. They are misses, and most of the others are hits, which
//! would otherwise wait behind them for as long as the disk is overloaded.

use std::time::Duration;

use tokio::time::Instant;

use crate::adaptive_lifo::{AdaptiveLifo, QueueKey};

/// 2 MiB of answers, which fill a link of 16 Gbit/s with a round trip of 1 ms.
const WINDOW_PAGES: u64 = 256;
const BACKLOG_PAGES: u64 = WINDOW_PAGES / 2;
/// A larger read counts as this many pages, so that the parts of a long batch still overlap.
pub(super) const MOST_PAGES_COUNTED: u64 = WINDOW_PAGES / 4;
/// A server that keeps up answers from its memory and its disk well within this. So a read that has
/// waited longer in the client is old, and one that has waited longer at the server is waiting for
/// something other than its turn.
const PROMPT_ANSWER: Duration = Duration::from_millis(25);

/// What the window must be told when a request is answered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Receipt {
    /// The pages that had been sent in all, once this request was.
    sent_pages: u64,
    /// Its own pages, if it came from the backlog.
    backlog_pages: u64,
}

/// `T` stands for a read that waits.
#[derive(Debug)]
pub(super) struct SendWindow<T> {
    /// The pages that have been sent in all, and up to the latest request that was answered.
    sent_pages: u64,
    reached_pages: u64,
    /// The receipt of the probe, while one is in flight.
    probe: Option<Receipt>,
    /// Reads that wait, each with its pages and whether it has been refused. One moves to the backlog
    /// when it turns out to be old.
    new: AdaptiveLifo<(T, u64, bool)>,
    /// Those that have not been refused, and those that have.
    backlog: [AdaptiveLifo<(T, u64)>; 2],
    /// The unanswered pages of the backlog that were sent since `backlog_count_start`.
    backlog_pages: u64,
    /// When that count began, and `sent_pages` at that time.
    backlog_count_start: Option<(Instant, u64)>,
    /// When the last `overloaded` came, and the backlog's limit that it left.
    last_overload: Option<(Instant, u64)>,
}

impl<T> SendWindow<T> {
    pub fn new() -> Self {
        SendWindow {
            sent_pages: 0,
            reached_pages: 0,
            probe: None,
            new: AdaptiveLifo::default(),
            backlog: Default::default(),
            backlog_pages: 0,
            backlog_count_start: None,
            last_overload: None,
        }
    }

    /// About how many pages the server has yet to reach, including those that wait here.
    pub fn queue_length(&self) -> u64 {
        self.sent_pages - self.reached_pages + (self.new.len() + self.backlog_len()) as u64
    }

    fn backlog_len(&self) -> usize {
        self.backlog.iter().map(AdaptiveLifo::len).sum()
    }

    fn is_full(&self) -> bool {
        self.sent_pages - self.reached_pages >= WINDOW_PAGES
    }

    /// After an overload, the limit rises by one page in each [`PROMPT_ANSWER`].
    fn backlog_limit(&self, now: Instant) -> u64 {
        self.last_overload.map_or(BACKLOG_PAGES, |(at, limit)| {
            let rise = now.saturating_duration_since(at).as_millis() / PROMPT_ANSWER.as_millis();
            BACKLOG_PAGES.min(limit + rise as u64)
        })
    }

    /// Whether a read that `began` then may be sent without waiting.
    pub fn admits(&self, began: Instant, now: Instant) -> bool {
        self.new.is_empty() && !self.is_full() && !is_old(began, now)
    }

    /// Counts a request that is sent without having waited.
    pub fn send(&mut self, pages: u64) -> Receipt {
        self.sent_pages += pages;
        Receipt { sent_pages: self.sent_pages, backlog_pages: 0 }
    }

    /// Has a read wait until [`SendWindow::send_next`] returns it.
    pub fn enqueue(&mut self, key: QueueKey, read: T, pages: u64, was_refused: bool) {
        self.new.push(key, (read, pages, was_refused));
    }

    /// Forgets a read that waits.
    pub fn cancel(&mut self, key: QueueKey) {
        if self.new.remove(key).is_none() {
            self.backlog.iter_mut().find_map(|queue| queue.remove(key));
        }
    }

    /// Takes the read that is to be sent now, if the limits allow one.
    pub fn send_next(&mut self, now: Instant) -> Option<(T, Receipt)> {
        if self.is_full() {
            return None;
        }
        if self.backlog_count_start.take_if(|(start, _)| is_old(*start, now)).is_some() {
            self.backlog_pages = 0;
        }
        while (self.backlog_pages > 0 || self.backlog_len() == 0)
            && let Some((key, (read, pages, was_refused))) = self.new.pop()
        {
            if !is_old(key.origin.began, now) {
                return Some((read, self.send(pages)));
            }
            self.backlog[usize::from(was_refused)].push(key, (read, pages));
        }
        if self.backlog_pages >= self.backlog_limit(now) {
            return None;
        }
        let (_, (read, pages)) =
            self.backlog.iter_mut().find_map(AdaptiveLifo::pop_from_backlog)?;
        self.backlog_count_start.get_or_insert((now, self.sent_pages));
        self.backlog_pages += pages;
        Some((read, Receipt { backlog_pages: pages, ..self.send(pages) }))
    }

    /// Says whether to send a probe now, and if so counts it as sent.
    pub fn send_probe(&mut self) -> bool {
        let is_due = self.is_full() && self.has_waiting_reads() && self.probe.is_none();
        if is_due {
            self.probe = Some(self.send(0));
        }
        is_due
    }

    pub fn has_waiting_reads(&self) -> bool {
        !self.new.is_empty() || self.backlog_len() > 0
    }

    pub fn record_answer(&mut self, receipt: Receipt) {
        self.reached_pages = self.reached_pages.max(receipt.sent_pages);
        if self.backlog_count_start.is_some_and(|(_, before)| receipt.sent_pages > before) {
            self.backlog_pages -= receipt.backlog_pages;
        }
    }

    /// Records an answer of `overloaded`. It makes no room in the backlog's limit, because refusals
    /// are quick, and the whole backlog would follow one by one to be refused too.
    pub fn record_overload(&mut self, receipt: Receipt, now: Instant) {
        self.record_answer(Receipt { backlog_pages: 0, ..receipt });
        self.last_overload = Some((now, self.backlog_limit(now).div_ceil(2)));
    }

    pub fn record_probe_answer(&mut self) {
        if let Some(receipt) = self.probe.take() {
            self.record_answer(receipt);
        }
    }

    /// When a read that waits may be sent even though no answer has come.
    pub fn alarm(&self) -> Option<Instant> {
        let (start, _) = self.backlog_count_start?;
        (self.backlog_len() > 0 && !self.is_full()).then_some(start + PROMPT_ANSWER)
    }
}

fn is_old(since: Instant, now: Instant) -> bool {
    now.saturating_duration_since(since) >= PROMPT_ANSWER
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::adaptive_lifo::Origin;
    use crate::adaptive_lifo::TURNS_PER_OLDEST;

    /// Reads of one page, which are named by their serial numbers.
    fn enqueue(window: &mut SendWindow<u64>, began: Instant, serials: std::ops::Range<u64>) {
        for serial in serials {
            window.enqueue(
                QueueKey { origin: Origin { tenant: 0, began }, serial },
                serial,
                1,
                false,
            );
        }
    }

    fn send_all(window: &mut SendWindow<u64>, now: Instant) -> Vec<(u64, Receipt)> {
        std::iter::from_fn(|| window.send_next(now)).collect()
    }

    #[test]
    fn a_silent_server_gets_one_window_and_one_probe_and_the_probes_answer_opens_the_window() {
        let (mut window, now) = (SendWindow::new(), Instant::now());
        enqueue(&mut window, now, 0..600);
        assert!(!window.admits(now, now));
        assert_eq!(send_all(&mut window, now).len() as u64, WINDOW_PAGES);
        assert_eq!([window.send_probe(), window.send_probe()], [true, false]);
        assert_eq!((send_all(&mut window, now).len(), window.alarm()), (0, None));

        window.record_probe_answer();
        assert_eq!(send_all(&mut window, now).len() as u64, WINDOW_PAGES);
    }

    #[test]
    fn old_reads_follow_new_ones_and_go_only_as_fast_as_they_are_answered() {
        let (mut window, start) = (SendWindow::new(), Instant::now());
        let now = start + PROMPT_ANSWER;
        enqueue(&mut window, start, 0..1000);
        let old = send_all(&mut window, now);
        assert_eq!(old.len() as u64, BACKLOG_PAGES);
        assert!(window.admits(now, now) && !window.admits(start, now));

        // Its answer shows that the server has reached them all, but makes room for only one.
        window.record_answer(old[old.len() - 1].1);
        enqueue(&mut window, now, 2000..2002);
        let sent: Vec<_> = send_all(&mut window, now).into_iter().map(|it| it.0).collect();
        let oldest = Vec::from_iter(old.iter().map(|it| it.0).filter(|&read| read < 500));
        assert_eq!(oldest, Vec::from_iter(0..BACKLOG_PAGES / TURNS_PER_OLDEST));
        assert_eq!(sent, [2001, 2000, 999 - BACKLOG_PAGES + oldest.len() as u64]);
    }

    #[test]
    fn old_reads_that_wait_at_the_server_do_not_stop_the_backlog() {
        let (mut window, start) = (SendWindow::new(), Instant::now());
        enqueue(&mut window, start, 0..1000);
        let waiting = send_all(&mut window, start + PROMPT_ANSWER);
        let alarm = window.alarm().unwrap();
        assert_eq!(send_all(&mut window, alarm).len() as u64, BACKLOG_PAGES);

        // They no longer count, so their late answers make no room.
        waiting.into_iter().for_each(|(_, receipt)| window.record_answer(receipt));
        assert_eq!(send_all(&mut window, alarm).len(), 0);
    }

    #[test]
    fn a_refusal_makes_no_room_for_old_reads_and_halves_their_limit_for_a_while() {
        let (mut window, start) = (SendWindow::new(), Instant::now());
        let now = start + PROMPT_ANSWER;
        enqueue(&mut window, start, 0..1000);
        send_all(&mut window, now).into_iter().for_each(|it| window.record_overload(it.1, now));
        assert_eq!(send_all(&mut window, now).len(), 0);
        assert!(window.admits(now, now));
        let sent = [1, 2, 1000].map(|n| send_all(&mut window, now + n * PROMPT_ANSWER).len());
        assert_eq!(sent, [2, 3, BACKLOG_PAGES as usize]);
    }

    #[test]
    fn old_reads_that_have_not_been_refused_pass_newer_ones_that_have() {
        let (mut window, start) = (SendWindow::new(), Instant::now());
        enqueue(&mut window, start, 0..10);
        for serial in 10..1000 {
            let origin = Origin { tenant: 0, began: start + PROMPT_ANSWER };
            window.enqueue(QueueKey { origin, serial }, serial, 1, true);
        }
        let sent = send_all(&mut window, start + 2 * PROMPT_ANSWER);
        assert_eq!(sent.iter().take(11).filter(|it| it.0 < 10).count(), 10);
    }

    #[test]
    fn a_flood_of_new_reads_leaves_the_backlog_one_read_in_flight() {
        let (mut window, start) = (SendWindow::new(), Instant::now());
        let now = start + PROMPT_ANSWER;
        enqueue(&mut window, start, 0..1000);
        send_all(&mut window, now).into_iter().for_each(|it| window.record_answer(it.1));
        enqueue(&mut window, now, 2000..3000);
        let old = send_all(&mut window, now).into_iter().filter(|it| it.0 < 1000);
        assert_eq!(old.count(), 1);
    }
}
