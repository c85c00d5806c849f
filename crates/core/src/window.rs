//! A memory of the numbers received, against replays.

const WORDS: u64 = 16;

/// The ring of bits of RFC 6479.
#[derive(Default)]
pub struct Window {
    highest: u64,
    words: [u64; WORDS as usize],
}

impl Window {
    /// It takes numbers that are up to this far behind the highest.
    pub const SPAN: u64 = (WORDS - 1) * 64;

    pub fn highest(&self) -> u64 {
        self.highest
    }

    /// Whether `number` has been admitted, or is too old to tell.
    pub fn has(&self, number: u64) -> bool {
        let (word, top) = (number / 64, self.highest / 64);
        let is_set = self.words[(word % WORDS) as usize] & 1 << (number % 64) != 0;
        word + WORDS <= top || (word <= top && is_set)
    }

    /// Whether `number` is new. It never is again.
    pub fn admit(&mut self, number: u64) -> bool {
        if self.has(number) {
            return false;
        }
        let (word, top) = (number / 64, self.highest / 64);
        for passed in top + 1..=word.min(top + WORDS) {
            self.words[(passed % WORDS) as usize] = 0;
        }
        self.highest = self.highest.max(number);
        self.words[(word % WORDS) as usize] |= 1 << (number % 64);
        true
    }
}
