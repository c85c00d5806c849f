//! Applies edits to a text.
//!
//! A follower does this for every value of every view, and a mispredicted branch costs as much as a whole edit.
//! So the markers are listed first, bits are read a word at a time, and a [short](super::short) number takes no loop.

use bytes::Bytes;
use wide::u8x16;

use super::short::{Shape, first_word, spell};
use super::{
    DIGITS, HEX, HEX_WORD, NUMBER, OVERWRITE, Rice, SYMBOLS, WORD, bits_for, digit_bits, field,
};
use crate::lattice::BODY_BYTES_MAX;

/// A word that is read from any bit of a byte has at least so many bits.
const WORD_BITS: u32 = 57;

/// Reads bits, the lowest first. Each method gives `None` past the end.
struct Bits<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl Bits<'_> {
    fn peek(&self) -> u64 {
        first_word(&self.bytes[self.at / 8..]) >> (self.at % 8)
    }

    fn skip(&mut self, count: u32) -> Option<()> {
        self.at = Some(self.at + count as usize).filter(|at| *at <= self.bytes.len() * 8)?;
        Some(())
    }

    /// `width` is at most [`WORD_BITS`].
    fn read(&mut self, width: u32) -> Option<u64> {
        let number = self.peek() & ((1 << width) - 1);
        self.skip(width).map(|()| number)
    }

    fn read_rice_terms(&mut self) -> Option<Rice> {
        Some(Rice { least: self.read(1)? as u32, width: self.read(5)? as u32 })
    }

    #[inline(always)]
    fn read_rice(&mut self, Rice { least, width }: Rice) -> Option<usize> {
        let mut high = 0;
        loop {
            let (word, ones_max) = (self.peek(), WORD_BITS - width);
            let ones = word.trailing_ones();
            if ones < ones_max {
                self.skip(ones + 1 + width)?;
                let low = word >> (ones + 1) & ((1 << width) - 1);
                let number = ((high + u64::from(ones)) << width | low) + u64::from(least);
                return number.try_into().ok();
            }
            self.skip(ones_max)?;
            high += u64::from(ones_max);
        }
    }
}

/// Where each `marker` in `text` ends.
fn marker_ends(text: &[u8], marker: u8) -> Vec<u32> {
    const BLOCK: usize = 64;
    /// So many of a block's are listed whether it has them or not, which needs no branch.
    const AT_ONCE: usize = 4;
    let (blocks, rest) = text.as_chunks::<BLOCK>();
    let mut last = [!marker; BLOCK];
    last[..rest.len()].copy_from_slice(rest);
    let mut ends = Vec::with_capacity(text.len() / 16 + AT_ONCE);
    for (block, start) in blocks.iter().chain([&last]).zip((0..).step_by(BLOCK)) {
        let marks_in =
            |it: &[u8; 16]| u8x16::from_array(*it).simd_eq(u8x16::splat(marker)).to_bitmask();
        let parts = block.as_chunks().0.iter().map(marks_in);
        let mut marks = parts.rfold(0, |all, part| all << 16 | u64::from(part));
        let count = ends.len() + marks.count_ones() as usize;
        loop {
            ends.extend([(); AT_ONCE].map(|()| {
                let end = start + marks.trailing_zeros() + 1;
                marks &= marks.wrapping_sub(1);
                end
            }));
            if marks == 0 {
                break;
            }
        }
        ends.truncate(count);
    }
    ends
}

/// `None` if `packed` does not fit `old`, or makes a longer body than any slot can have.
pub(crate) fn unpack(packed: &[u8], old: &[u8]) -> Option<Bytes> {
    let mut bits = Bits { bytes: packed, at: 0 };
    let (marker, edits) = (bits.read(8)? as u8, bits.read(16)?);
    let [markers, bytes] = [bits.read_rice_terms()?, bits.read_rice_terms()?];
    let (ends, mut new) =
        (marker_ends(old, marker), Vec::with_capacity(old.len() + old.len() / 32));
    // How much of `old` has been used, and how many markers are in that.
    let (mut used, mut passed) = (0, 0usize);
    for _ in 0..edits {
        while ends.get(passed).is_some_and(|end| *end as usize <= used) {
            passed += 1;
        }
        let count = bits.read_rice(markers)?;
        passed = passed.checked_add(count)?;
        let from = if count == 0 { used } else { *ends.get(passed - 1)? as usize };
        let at = from.checked_add(bits.read_rice(bytes)?)?;
        append::<192>(&mut new, &old[used..], old.get(used..at)?.len());
        used =
            Some(at + read_edit(&mut bits, &mut new, &old[at..])?).filter(|it| *it <= old.len())?;
    }
    new.extend_from_slice(&old[used..]);
    // The copy has no room to spare, which would put a value of 2 KB in a block of 2.5.
    (new.len() <= BODY_BYTES_MAX).then(|| Bytes::copy_from_slice(&new))
}

/// Adds the first `length` bytes of `text`. To copy a fixed number and drop the rest needs no branch on the length.
fn append<const AT_ONCE: usize>(new: &mut Vec<u8>, text: &[u8], length: usize) {
    let end = new.len() + length;
    match text.first_chunk::<AT_ONCE>() {
        Some(more) if length <= AT_ONCE => new.extend_from_slice(more),
        _ => new.extend_from_slice(&text[..length]),
    }
    new.truncate(end);
}

/// Adds an edit's bytes, and says how many they replace of `rest`, which begins at that place. They are at most
/// twice as many as their bits' bytes, or else as many as the field there has.
fn read_edit(bits: &mut Bits, new: &mut Vec<u8>, rest: &[u8]) -> Option<usize> {
    let (start, kind, short) = (new.len(), bits.peek().trailing_zeros(), Shape::of(rest));
    bits.skip(kind + 1)?;
    let old = short.map_or_else(|| field(rest), |it| &rest[..it.length]);
    match kind {
        DIGITS if let Some(shape) = short => {
            append::<8>(new, &shape.write(bits.read(bits_for(shape.digits))?), shape.length);
        }
        DIGITS => {
            let width = digit_bits(old)?;
            let mut number = bits.read(width.min(32))? | bits.read(width.saturating_sub(32))? << 32;
            new.extend_from_slice(old);
            for digit in new[start..].iter_mut().rev().filter(|it| it.is_ascii_digit()) {
                (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
            }
        }
        NUMBER if let Some((text, length)) = spell(bits.peek() as u32) => {
            bits.skip(4 * (length as u32 + 1))?;
            append::<8>(new, &text, length);
        }
        NUMBER => {
            while let Some(symbol) = SYMBOLS.get(bits.read(4)? as usize) {
                new.push(*symbol);
            }
        }
        HEX_WORD => {
            for _ in old {
                new.push(HEX[bits.read(4)? as usize]);
            }
        }
        WORD | OVERWRITE => {
            let length = bits.read(8)? as usize;
            for _ in 0..length {
                new.push(bits.read(8)? as u8);
            }
            return Some(if kind == WORD { old.len() } else { length });
        }
        _ => return None,
    }
    Some(old.len())
}
