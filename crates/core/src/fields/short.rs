//! Reads and writes a number of up to seven digits and points in one word, with no loop. Its first byte is the lowest.

use super::{END, is_in_field};

/// Times a byte, it gives a word with eight of that.
const EACH: u64 = u64::MAX / 0xff;
const ZEROS: u64 = EACH * b'0' as u64;
/// The point's place in [`SYMBOLS`](super::SYMBOLS). The digits come before it.
const POINT: u64 = 10;

/// The first eight bytes, and zeros for any that are lacking.
pub(super) fn first_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    }
}

/// The top bit of each byte that is at least `least`. A byte above 127 may set it in those that follow.
fn at_least(word: u64, least: u64) -> u64 {
    (word | word.wrapping_add(EACH * (0x80 - least))) & (EACH * 0x80)
}

fn first_of(top_bits: u64) -> usize {
    top_bits.trailing_zeros() as usize / 8
}

/// A field of digits, with at most one point.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub length: usize,
    pub digits: usize,
    /// The digits before the point, or all.
    whole: usize,
}

impl Shape {
    /// That of the field with which `text` begins, if it is a short number.
    pub fn of(text: &[u8]) -> Option<Self> {
        let others = at_least(first_word(text) ^ ZEROS, 10);
        let whole = first_of(others);
        let has_point = text.get(whole) == Some(&b'.');
        let length = first_of(others & others.wrapping_sub(has_point.into()));
        let digits = length - usize::from(has_point);
        let is_all = length < 8 && !text.get(length).is_some_and(|it| is_in_field(&it));
        (is_all && digits > 0).then_some(Self { length, digits, whole })
    }

    /// The last digits of `number` in this shape, and then any bytes. It must be below 10^8.
    pub fn write(self, number: u64) -> [u8; 8] {
        // Each step divides all the parts at once, by multiplying.
        let fours = (number / 10_000) | ((number % 10_000) << 32);
        let high = ((fours * 10_486) >> 20) & 0x7f_0000_007f;
        let twos = high | ((fours - high * 100) << 16);
        let high = ((twos * 103) >> 10) & 0xf_000f_000f_000f;
        let digits = (high | ((twos - high * 10) << 8) | ZEROS) >> (8 * (8 - self.digits));
        let point = 1 << (8 * self.whole);
        let (before, after) = (digits & (point - 1), digits & !(point - 1));
        (before | (point * u64::from(b'.')) | (after << 8)).to_le_bytes()
    }
}

/// The text of the four-bit `symbols` before their [`END`], and its length, if those are all digits and points.
pub(super) fn spell(symbols: u32) -> Option<([u8; 8], usize)> {
    let word = u64::from(symbols);
    let word = (word | (word << 16)) & 0xffff_0000_ffff;
    let word = (word | (word << 8)) & 0xff_00ff_00ff_00ff;
    let word = (word | (word << 4)) & (EACH * 0xf);
    let (length, points) = (first_of(at_least(word, POINT + 1)), at_least(word, POINT) >> 7);
    let text = word + ZEROS - points * (POINT + u64::from(b'0' - b'.'));
    (word.to_le_bytes().get(length) == Some(&END)).then_some((text.to_le_bytes(), length))
}

#[test]
fn a_number_comes_back_in_any_short_shape() {
    for number in (0..10_000_000).step_by(997).chain([9_999_999]) {
        let all = format!("{number:07}");
        for (digits, whole) in (1..=7).flat_map(|digits| (0..=digits).map(move |it| (digits, it))) {
            let mut text = all[7 - digits..].to_owned();
            (whole < digits).then(|| text.insert(whole, '.'));
            let shape = Shape::of(format!("{text},1").as_bytes());
            let written = shape.map(|it| it.write(number)[..it.length].to_vec());
            assert_eq!(written, (text.len() < 8).then(|| text.into_bytes()));
        }
    }
    assert!(
        ["", ".", "1.2.3", "1e5", "-1", "1x"].iter().all(|it| Shape::of(it.as_bytes()).is_none())
    );
}
