//! Damages encoded messages and records in the ways that find bugs.

use fastrand::Rng;

/// Makes a few changes to `bytes`. Most keep the length, so that the result often still decodes.
pub fn mutate(rng: &mut Rng, bytes: &mut Vec<u8>) {
    for _ in 0..rng.usize(1..=3) {
        if bytes.is_empty() {
            return;
        }
        // Tags, counts and rounds lie near the start, ahead of values and signatures.
        let reach = 1 << rng.u32(3..20);
        let at = rng.usize(..bytes.len().min(reach));
        let end = bytes.len().min(at + (1 << rng.u32(..4)));
        match rng.u8(..12) {
            0 | 1 => bytes[at] ^= 1 << rng.u8(..8),
            2 | 3 => bytes[at] = bytes[at].wrapping_add_signed(rng.i8(-2..=2)),
            4 => bytes[at] = rng.u8(..32),
            5 | 6 => bytes[at..end].fill(0xff),
            7 | 8 => bytes[at..end].fill(0),
            9 => {
                let from = rng.usize(..=bytes.len() - (end - at));
                bytes.copy_within(from..from + (end - at), at);
            }
            10 => drop(bytes.drain(at..end)),
            _ => bytes.insert(at, rng.u8(..)),
        }
    }
}
