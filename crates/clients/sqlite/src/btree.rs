//! Just enough of SQLite's [b-tree pages](https://sqlite.org/fileformat2.html#b_tree_pages) to guess
//! which pages a query needs next. Any bytes may be given, and the answers are only hints.

pub const INTERIOR_TABLE: u8 = 0x05;
pub const LEAF_INDEX: u8 = 0x0a;
pub const LEAF_TABLE: u8 = 0x0d;

/// One of SQLite's pages, other than the first.
#[derive(Clone, Copy)]
pub struct Node<'a>(pub &'a [u8]);

impl<'a> Node<'a> {
    pub fn is(self, kind: u8) -> bool {
        self.0.first() == Some(&kind)
    }

    /// The rowids that the entries of an index leaf point to, in their order.
    pub fn indexed_rowids(self) -> impl Iterator<Item = i64> {
        self.cells(LEAF_INDEX).filter_map(|mut cell| {
            let record_bytes = varint(&mut cell)?;
            let record = cell.get(..record_bytes as usize)?;
            let header = record.get(..varint(&mut { record })? as usize)?;
            // The rowid is the last column, and the header ends with its type.
            let width = match *header.last()? {
                kind @ 1..=6 => [1, 2, 3, 4, 6, 8][usize::from(kind) - 1],
                kind @ 8..=9 => return Some(i64::from(kind) - 8),
                _ => return None,
            };
            let (first, rest) = record[record.len().checked_sub(width)?..].split_first()?;
            Some(rest.iter().fold(i64::from(*first as i8), |high, &low| high << 8 | i64::from(low)))
        })
    }

    /// The rowids in a table leaf.
    pub fn rowids(self) -> impl Iterator<Item = i64> {
        self.cells(LEAF_TABLE).filter_map(|mut cell| varint(&mut cell).and(varint(&mut cell)))
    }

    /// The children of an interior table page, each with the highest rowid that it may hold.
    pub fn children(self) -> impl Iterator<Item = (u32, i64)> {
        let number = |bytes: &[u8]| bytes.first_chunk().copied().map(u32::from_be_bytes);
        let last = self.0.get(8..).and_then(number).filter(|_| self.is(INTERIOR_TABLE));
        self.cells(INTERIOR_TABLE)
            .filter_map(move |cell| Some((number(cell)?, varint(&mut &cell[4..])?)))
            .chain(last.map(|child| (child, i64::MAX)))
    }

    /// Each cell runs to the end of the page. A page of another `kind` has none.
    fn cells(self, kind: u8) -> impl Iterator<Item = &'a [u8]> {
        let word = move |at: usize| {
            Some(usize::from(u16::from_be_bytes(*self.0.get(at..)?.first_chunk()?)))
        };
        let header_bytes = if kind == INTERIOR_TABLE { 12 } else { 8 };
        let count = word(3).filter(|_| self.is(kind)).unwrap_or(0);
        (0..count).map_while(move |cell| self.0.get(word(header_bytes + 2 * cell)?..))
    }
}

fn varint(bytes: &mut &[u8]) -> Option<i64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | i64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | i64::from(*bytes.split_off_first()?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_index_entry_ends_with_its_rowid() {
        let header = [LEAF_INDEX, 0, 0, 0, 2, 0, 12, 0, 0, 12, 0, 19];
        let page = [&header[..], &[6, 3, 15, 2, b'a', 0xff, 0xfe], &[4, 3, 15, 9, b'b']].concat();
        assert_eq!(Vec::from_iter(Node(&page).indexed_rowids()), [-2, 1]);
    }

    proptest! {
        #[test]
        fn no_page_gives_more_answers_than_it_has_bytes(
            kind in prop::sample::select(&[INTERIOR_TABLE, LEAF_INDEX, LEAF_TABLE]),
            rest in prop::collection::vec(prop_oneof![Just(0), 0..16_u8, any::<u8>()], 0..300),
        ) {
            let page = [&[kind], &rest[..]].concat();
            let node = Node(&page);
            let answers = node.indexed_rowids().chain(node.rowids()).count() + node.children().count();
            prop_assert!(answers <= page.len());
        }
    }
}
