//! The file offsets at which a layer's blocks end, packed.
//!
//! The blocks of a layer are of similar length, so their offsets lie near a straight line. Each
//! group of offsets stores such a line, and for each offset only its distance above the line. All
//! arithmetic wraps, which keeps it exact for any offsets.

use super::bits::{self, Column, GROUP_SIZE};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Group {
    intercept: u64,
    slope: u64,
    first_word: u32,
    width: u8,
}

/// An immutable array of ascending offsets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offsets {
    groups: Box<[Group]>,
    words: Box<[u64]>,
    count: usize,
}

impl Offsets {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn get(&self, index: usize) -> u64 {
        assert!(index < self.count, "block {index} is beyond the layer");
        let Group { intercept, slope, first_word, width } = self.groups[index / GROUP_SIZE];
        let (column, at) =
            (Column { words: &self.words[first_word as usize..], width }, index % GROUP_SIZE);
        intercept.wrapping_add(slope * at as u64).wrapping_add(column.get(at))
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.groups) + size_of_val(&*self.words)
    }
}

/// Takes offsets in ascending order, and packs them a group at a time.
#[derive(Default)]
pub struct OffsetsBuilder {
    groups: Vec<Group>,
    words: Vec<u64>,
    unpacked: Vec<u64>,
}

impl OffsetsBuilder {
    pub fn count(&self) -> usize {
        self.groups.len() * GROUP_SIZE + self.unpacked.len()
    }

    #[inline]
    pub fn push(&mut self, offset: u64) {
        self.unpacked.push(offset);
        if self.unpacked.len() == GROUP_SIZE {
            self.pack_group();
        }
    }

    pub fn finish(mut self) -> Offsets {
        let count = self.count();
        self.pack_group();
        Offsets { groups: self.groups[..].into(), words: bits::finish(&self.words), count }
    }

    fn pack_group(&mut self) {
        let offsets = &self.unpacked[..];
        let Some((&first, &last)) = offsets.first().zip(offsets.last()) else { return };
        let slope = (last - first) / (offsets.len() as u64 - 1).max(1);
        let distances = (offsets.iter().enumerate())
            .map(|(at, offset)| (offset - first).wrapping_sub(slope * at as u64));
        let lowest = distances.clone().map(u64::cast_signed).fold(0, i64::min).cast_unsigned();
        let first_word = bits::next_word(&self.words);
        let width = bits::pack(&mut self.words, distances.map(|it| it.wrapping_sub(lowest)));
        self.groups.push(Group { intercept: first.wrapping_add(lowest), slope, first_word, width });
        self.unpacked.clear();
    }
}
