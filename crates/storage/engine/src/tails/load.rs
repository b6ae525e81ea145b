//! Builds tails from the versions in deltas, and puts them beneath later tails.

use std::ops::Range;

use tidewell_layer::Version;
use tidewell_resources::Meter;
use tidewell_types::{Lsn, Malformed, PageNo, Redo};

use super::group::{GROUP_PAGES, Group, TailWriter};
use super::{BYTES_PER_TURN, DamagedTail, MAX_TAIL_BYTES, Tail, Tails, page_at, place_of};

/// Takes every version of one stretch of the log, sorted by page and then by position.
pub struct TailsBuilder {
    tails: Tails,
    /// The number of the group that is being filled, and its encoded tails.
    number: u64,
    encoded: [Vec<u8>; GROUP_PAGES],
    /// The anchor of the present page, and the position and end of each of its `records`.
    anchor: Lsn,
    ends: Vec<(Lsn, usize)>,
    records: Vec<u8>,
}

impl TailsBuilder {
    pub fn new(stretch: Range<Lsn>, meter: Meter) -> TailsBuilder {
        TailsBuilder {
            tails: Tails { stretch, ..Tails::empty(Lsn(0), meter) },
            number: 0,
            encoded: Default::default(),
            anchor: Lsn(0),
            ends: Vec::new(),
            records: Vec::new(),
        }
    }

    /// Adds a version of the present page, unless it lies above the stretch. Readers trust the records
    /// of a tail, so each is checked as it was at ingest.
    pub fn add(&mut self, redo: &dyn Redo, version: Version) -> Result<(), Malformed> {
        let Version { lsn, record, .. } = version;
        if lsn > self.tails.end() || lsn <= self.anchor.max(self.tails.start()) {
            return Ok(());
        }
        if record.is_base(redo) || self.records.len() + record.stored().len() > MAX_TAIL_BYTES {
            self.begin_at(lsn);
        } else {
            redo.check(record.stored()).map_err(|_| Malformed("a record is invalid"))?;
            self.records.extend_from_slice(record.stored());
            self.ends.push((lsn, self.records.len()));
        }
        Ok(())
    }

    /// To be called after the last version of `page`.
    pub fn end_page(&mut self, page: PageNo) {
        let (number, slot) = place_of(page);
        if number != self.number {
            self.end_group();
            self.number = number;
        }
        if self.anchor > Lsn(0) || !self.ends.is_empty() {
            let mut writer = TailWriter::begin(&mut self.encoded[slot], page, self.anchor);
            let mut start = 0;
            for &(lsn, end) in &self.ends {
                writer.push(lsn, &self.records[start..end]);
                start = end;
            }
            writer.finish();
        }
        self.begin_at(Lsn(0));
    }

    pub fn finish(mut self) -> Tails {
        self.end_group();
        self.tails
    }

    fn begin_at(&mut self, anchor: Lsn) {
        self.anchor = anchor;
        self.ends.clear();
        self.records.clear();
    }

    fn end_group(&mut self) {
        let mut buffer = Vec::with_capacity(self.encoded.iter().map(Vec::len).sum());
        let write = |slot: usize, out: &mut Vec<u8>| out.append(&mut self.encoded[slot]);
        let group = Group::build(&mut buffer, &self.tails.meter, write);
        self.tails.set_group(self.number, group);
    }
}

impl Tails {
    /// With the changes of `earlier`, which must end where these start.
    pub async fn with_earlier<Pause: Future<Output = ()>>(
        &self,
        earlier: &Tails,
        give_way: impl Fn() -> Pause,
    ) -> Result<Tails, DamagedTail> {
        assert_eq!(earlier.end(), self.start(), "the tails must be adjacent");
        let mut tails = Tails { stretch: earlier.start()..self.end(), ..earlier.clone() };
        let mut buffer = Vec::new();
        let mut bytes_this_turn = 0;
        for (number, above) in self.groups_from(0) {
            let mut outcome = Ok(());
            let group = Group::build(&mut buffer, &self.meter, |slot, out| {
                let beneath = earlier.group(number).map_or(&[][..], |group| group.encoded(slot));
                outcome =
                    outcome.and(join(out, page_at(number, slot), beneath, above.encoded(slot)));
            });
            outcome?;
            tails.set_group(number, group);
            bytes_this_turn += buffer.len() + size_of::<Group>();
            if bytes_this_turn >= BYTES_PER_TURN {
                bytes_this_turn = 0;
                give_way().await;
            }
        }
        Ok(tails)
    }
}

/// Writes one tail for two adjacent ones. If that is too long, the earlier is left to the layers.
fn join(out: &mut Vec<u8>, page: PageNo, earlier: &[u8], later: &[u8]) -> Result<(), DamagedTail> {
    let above = Tail::check(page, later)?;
    if above.anchor > Lsn(0) || earlier.is_empty() {
        out.extend_from_slice(later);
        return Ok(());
    }
    let mut writer = match earlier.len() + later.len() <= MAX_TAIL_BYTES {
        true => TailWriter::resume(out, page, earlier),
        false => {
            TailWriter::begin(out, page, Tail::check(page, earlier)?.last_change(Lsn(u64::MAX)))
        }
    };
    above.records(Lsn(0), Lsn(u64::MAX)).for_each(|record| writer.copy(record));
    writer.finish();
    Ok(())
}
