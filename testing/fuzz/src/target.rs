//! What a fuzz target consists of.

/// A way to feed bytes to some decoders.
pub struct Target {
    /// Its name on the command line of `scripts/fuzz`.
    pub name: &'static str,
    /// Tries one input, and says whether the decoders took it as well formed.
    pub run: fn(&[u8]) -> bool,
    /// Makes some inputs that are.
    pub seeds: fn() -> Vec<Vec<u8>>,
}
