//! Tells a flood of strangers from a burst of honest clients, by how many places are *wasted*.
//!
//! A place is wasted if its connection ends without having shown a token, whoever ends it. To count
//! only evictions would miss a flood whose connections leave just within their grace. One token could
//! be shown just within the grace too, so beyond a tenant's first few, a slow showing is waste as well.
//! Each of those few makes up for a wasted place, and so does any token for administration.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::caller_id::CallerId;

/// Places are counted afresh this often. In this time, a flood that gets its grace wastes each twice.
const PERIOD: Duration = Duration::from_secs(1);
/// So many connections of a caller in one period are no sign of a flood, and nor are so many wasted places.
const FEW: usize = 16;
/// With handshakes as quick as this, the smallest port gets through the kernel's queue within a period.
const QUICK: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub(super) struct FloodWatch {
    began: Option<Instant>,
    /// The wasted places of this period, and of the one before it.
    wasted: [usize; 2],
    /// How many strangers have shown each caller's token in this period.
    shown: HashMap<CallerId, usize>,
}

impl FloodWatch {
    /// Whether more places have lately been wasted than there are `strangers`.
    pub(super) fn is_flood(&mut self, strangers: usize) -> bool {
        self.advance();
        self.wasted.iter().any(|&wasted| wasted > strangers.max(FEW))
    }

    /// Notes that a stranger has gone without showing a token.
    pub(super) fn note_gone(&mut self) {
        self.advance();
        self.wasted[0] += 1;
    }

    /// Notes that a stranger has shown a token for `caller`, so long `after` it came.
    pub(super) fn note_token(&mut self, caller: &CallerId, after: Duration) {
        self.advance();
        let shown = self.shown.entry(caller.clone()).or_default();
        *shown += 1;
        if *shown <= FEW || *caller == CallerId::ADMIN {
            self.wasted[0] = self.wasted[0].saturating_sub(1);
        } else if after > QUICK {
            self.wasted[0] += 1;
        }
    }

    fn advance(&mut self) {
        let elapsed = self.began.map_or(Duration::MAX, |began| began.elapsed());
        if elapsed >= PERIOD {
            let wasted = [0, if elapsed < 2 * PERIOD { self.wasted[0] } else { 0 }];
            *self = FloodWatch { began: Some(Instant::now()), wasted, shown: HashMap::new() };
        }
    }
}
