//! Makes a page out of its versions, or a *packed page*: the base as it is stored, and the records that
//! the client is to apply.
//!
//! A packed page takes only copying. The page is built instead, and sent whole, in these cases:
//!
//! - The packed page would be longer than the page, or its base is not packed.
//! - The base was replaced at or below the horizon. A client could read that version out of the answer.
//! - Two records share a position. The answer would show the middle of their entry.

use tidewell_layer::Version;
use tidewell_types::{
    Cursor, Lsn, Malformed, PAGE_BYTES, PackedPageWriter, Page, Record, Redo, unpack_page,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    /// Nothing has been written yet, and the page is all zeros.
    Empty,
    Packed,
    Plain,
}

pub struct PageBuilder<'a> {
    redo: &'a dyn Redo,
    out: PackedPageWriter<'a>,
    form: Form,
    /// The horizon, if it may leave a packed page.
    pub packs_above: Option<Lsn>,
    /// How many versions it has been given.
    pub records: u32,
    /// The position of the last packed base.
    pub base_at: Lsn,
    /// The position of the last version.
    pub changed_at: Lsn,
}

impl<'a> PageBuilder<'a> {
    #[inline]
    pub fn new(redo: &'a dyn Redo, out: &'a mut Page) -> PageBuilder<'a> {
        let (out, form) = (PackedPageWriter::new(out), Form::Empty);
        let (packs_above, records, base_at, changed_at) = Default::default();
        PageBuilder { redo, out, form, packs_above, records, base_at, changed_at }
    }

    /// Forgets the versions that it has been given.
    pub fn restart(&mut self) {
        (self.form, self.records) = (Form::Empty, 0);
    }

    /// Notes that the page is all zeros as of `lsn`.
    pub fn begin_with_zeros(&mut self, lsn: Lsn) {
        (self.base_at, self.changed_at) = (lsn, lsn);
    }

    /// Adds the page's next version.
    #[inline]
    pub fn push(&mut self, Version { lsn, record, .. }: Version) -> Result<(), Malformed> {
        let is_packed_base = matches!(record, Record::PackedBase(_));
        let may_be_sent = self.packs_above.is_some_and(|horizon| {
            is_packed_base || self.form == Form::Packed && lsn > horizon.max(self.changed_at)
        });
        (self.records, self.changed_at) = (self.records + 1, lsn);
        if is_packed_base {
            (self.form, self.base_at) = (Form::Plain, lsn);
        }
        if may_be_sent && self.out.push(record).is_ok() {
            self.form = Form::Packed;
            return Ok(());
        }
        self.build()?;
        record.apply(self.redo, self.out.buffer())
    }

    /// Builds the page so far in its buffer, which then holds no packed page. Its copy must not be in
    /// the frame of a hit, which would touch every page of that stack.
    #[inline(never)]
    fn build(&mut self) -> Result<(), Malformed> {
        match std::mem::replace(&mut self.form, Form::Plain) {
            Form::Empty => self.out.buffer().fill(0),
            Form::Packed => {
                self.out.finish();
                let packed = *self.out.buffer();
                unpack_page(&mut Cursor::new(&packed), self.redo, self.out.buffer())?;
            }
            Form::Plain => {}
        }
        Ok(())
    }

    /// The page so far, unless its base is malformed.
    pub fn contents(&mut self) -> Option<Page> {
        let mut contents = [0; PAGE_BYTES];
        match self.form {
            Form::Empty => {}
            Form::Packed => self.out.unpack(self.redo, &mut contents).ok()?,
            Form::Plain => contents = *self.out.buffer(),
        }
        Some(contents)
    }

    /// Tells whether it has left a packed page.
    #[inline]
    pub fn finish(mut self) -> bool {
        match self.form {
            Form::Empty => self.out.buffer().fill(0),
            Form::Packed => self.out.finish(),
            Form::Plain => {}
        }
        self.form == Form::Packed
    }
}
