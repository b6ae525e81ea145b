//! A mutation that makes one number extreme.
//!
//! Arithmetic goes wrong at the ends of a type, and changing bytes at random almost never spells
//! such a number in decimal or as a varint.

use fastrand::Rng;
use tidewell_types::put_varint;

/// Replaces a decimal number, a varint or eight bytes of `input` by a number near a power of two.
pub fn make_extreme(input: &mut Vec<u8>, random: &mut Rng) {
    let power = random.choice([0, 8, 13, 16, 31, 32, 40, 63, 64, 64, 64, 64]).unwrap_or(0);
    let number =
        ((1u128 << power) as u64).wrapping_sub(random.choice([0, 1, 1, 2, 11]).unwrap_or(0));
    let digits: Vec<_> = (0..input.len()).filter(|&at| input[at].is_ascii_digit()).collect();
    let (old, new) = match random.choice(digits).filter(|_| input.is_ascii() || random.u8(..3) == 0)
    {
        Some(at) => {
            let before = input[..at].iter().rev().take_while(|it| it.is_ascii_digit()).count();
            let after = input[at..].iter().take_while(|it| it.is_ascii_digit()).count();
            (at - before..at + after, number.to_string().into_bytes())
        }
        None => {
            let (at, mut new) = (random.usize(..=input.len()), Vec::new());
            let length = if random.bool() {
                put_varint(&mut new, number);
                1 + input[at..].iter().take_while(|&&byte| byte >= 0x80).count()
            } else {
                new.extend(number.to_le_bytes());
                new.len()
            };
            (at..input.len().min(at + length), new)
        }
    };
    input.splice(old, new);
}
