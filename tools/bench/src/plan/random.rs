//! Seeds that split into independent seeds, and the Zipf distribution.

use fastrand::Rng;

/// The root of a tree of random streams, so that each choice can be made again on its own.
#[derive(Clone, Copy, Debug)]
pub struct Seed(pub u64);

impl Seed {
    /// The seed of the `number`th of something: one step of SplitMix64.
    #[inline]
    pub fn at(self, number: u64) -> Seed {
        let mut bits = self.0.wrapping_add(number.wrapping_add(1).wrapping_mul(0x9e3779b97f4a7c15));
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d049bb133111eb);
        Seed(bits ^ bits >> 31)
    }

    /// The seed for one purpose.
    pub fn named(self, purpose: &str) -> Seed {
        purpose.bytes().fold(self, |seed, byte| seed.at(byte.into())).at(u64::MAX)
    }

    #[inline]
    pub fn rng(self) -> Rng {
        Rng::with_seed(self.0)
    }

    /// The numbers below `count`, shuffled.
    pub fn permutation(self, count: u32) -> Vec<u32> {
        let mut numbers: Vec<u32> = (0..count).collect();
        self.rng().shuffle(&mut numbers);
        numbers
    }
}

/// The chance of each of `count` ranks, the likeliest first.
pub fn zipf_shares(count: u32, exponent: f64) -> Vec<f64> {
    let mut shares: Vec<f64> = (1..=count).map(|rank| f64::from(rank).powf(-exponent)).collect();
    let total: f64 = shares.iter().sum();
    shares.iter_mut().for_each(|share| *share /= total);
    shares
}

/// Draws Zipf ranks in constant time, by Walker's alias method.
#[derive(Debug)]
pub struct Zipf {
    /// For each rank, the chance in 2^32 that it stands for itself, and what it stands for if not.
    columns: Vec<(u32, u32)>,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64) -> Zipf {
        let mut heights = zipf_shares(count, exponent);
        heights.iter_mut().for_each(|height| *height *= f64::from(count));
        let mut columns: Vec<_> = (0..count).map(|rank| (u32::MAX, rank)).collect();
        let (mut short, mut tall): (Vec<_>, Vec<_>) =
            (0..heights.len()).partition(|&rank| heights[rank] < 1.0);
        while let (Some(low), Some(high)) = (short.pop(), tall.pop()) {
            columns[low] = ((heights[low] * f64::from(u32::MAX)) as u32, high as u32);
            heights[high] -= 1.0 - heights[low];
            if heights[high] < 1.0 { &mut short } else { &mut tall }.push(high);
        }
        Zipf { columns }
    }

    #[inline]
    pub fn draw(&self, rng: &mut Rng) -> u32 {
        let spot = u128::from(rng.u64(..)) * self.columns.len() as u128;
        let (rank, height) = ((spot >> 64) as u32, (spot >> 32) as u32);
        let (own, alias) = self.columns[rank as usize];
        if height < own { rank } else { alias }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_are_drawn_as_often_as_zipf_says() {
        for exponent in [0.0, 0.5, 1.1] {
            let (zipf, mut rng) = (Zipf::new(20, exponent), Seed(1).rng());
            let mut drawn = [0.0; 20];
            (0..1_000_000).for_each(|_| drawn[zipf.draw(&mut rng) as usize] += 1.0);
            for (rank, count) in (1..).zip(drawn) {
                let expected = drawn[0] * f64::from(rank).powf(-exponent);
                assert!((count / expected - 1.0).abs() < 0.05, "{exponent}: {drawn:?}");
            }
        }
    }
}
