//! Bit packing: a column of integers of one width, any of which can be read without the others.

/// How many values are packed with one base and one width. It is also the number of bits in a word,
/// so one word holds a flag for each value of a group.
pub const GROUP_SIZE: usize = 64;

/// The words that a column of `count` values takes at `width` bits each.
pub fn column_words(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(64)
}

/// Appends `values` to `words` as a column of the least width that holds them all, and returns the
/// width.
pub fn pack(words: &mut Vec<u64>, values: impl Iterator<Item = u64> + Clone) -> u8 {
    let width = u64::BITS - values.clone().fold(0, |all, value| all | value).leading_zeros();
    let (mut word, mut filled) = (0, 0);
    for value in values {
        word |= value << filled;
        filled += width;
        if filled >= 64 {
            words.push(word);
            filled -= 64;
            word = value.unbounded_shr(width - filled);
        }
    }
    if filled > 0 {
        words.push(word);
    }
    width as u8
}

/// Returns the finished columns in an allocation of their own size. Shrinking the vector would not
/// do, because an allocator may leave it where it is and keep the rest.
pub fn finish(words: &[u64]) -> Box<[u64]> {
    // `Column::get` always loads two words, even from an empty column at the very end.
    [words, &[0, 0]].concat().into()
}

/// The position at which the next group will begin. A stored table is under 4 GiB and spends at
/// least 3 bytes on a run, and a run never takes 3 words here, so the position fits.
pub fn next_word(words: &[u64]) -> u32 {
    u32::try_from(words.len()).expect("a stored table is under 4 GiB")
}

/// A column that [`pack`] wrote.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    /// The result of [`finish`], from the column's first word on.
    pub words: &'a [u64],
    pub width: u8,
}

impl Column<'_> {
    pub fn get(self, index: usize) -> u64 {
        let bit = index * usize::from(self.width);
        let pair = u128::from(self.words[bit / 64 + 1]) << 64 | u128::from(self.words[bit / 64]);
        (pair >> (bit % 64)) as u64 & !u64::MAX.unbounded_shl(self.width.into())
    }
}
