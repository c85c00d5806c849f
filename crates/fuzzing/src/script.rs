//! Reads a fuzzer's input as a list of choices.

use fastrand::Rng;

/// Gives zeros once it has run out.
pub(crate) struct Script<'a>(pub &'a [u8]);

impl Script<'_> {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(self.byte()) % bound
    }

    pub fn rng(&mut self) -> Rng {
        Rng::with_seed(u32::from_le_bytes(std::array::from_fn(|_| self.byte())).into())
    }

    /// One of `samples` with a little damage, or with its end replaced by the rest of the script.
    pub fn damaged(mut self, samples: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let mut bytes = samples[self.below(samples.len())].as_ref().to_vec();
        match self.below(4) {
            0 => bytes.splice(self.below(bytes.len() + 1).., self.0.iter().copied()).for_each(drop),
            times => (0..times).for_each(|_| stillframe_liars::mutate(&mut self.rng(), &mut bytes)),
        }
        bytes
    }
}
