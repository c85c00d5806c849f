//! Writes a text as the fields in which it differs from another of the same shape, such as last round's JSON.
//!
//! A **field** is a run of letters, digits and the signs of numbers. An edit skips to the first byte that differs,
//! and replaces the rest of that field. A number of unchanged shape takes only the bits of its digits. For telemetry
//! that is half of what zstd needs once most fields have changed, and several times as quick both ways.
//! A skip is counted in **markers**, such as JSON's colons, and then in the bytes after the last of those.
//! Bytes that are in no field, such as a binary header's, are overwritten in place.

mod reading;
mod short;

use bitstream_io::{BitWrite, BitWriter, LittleEndian};

pub(super) use self::reading::unpack;

/// So many fit in 64 bits.
const DIGITS_MAX: usize = 19;
/// A number of another shape takes four bits for each of these, and for its end.
const SYMBOLS: &[u8; 15] = b"0123456789.-+eE";
const END: u8 = SYMBOLS.len() as u8;

/// A hash or an id of unchanged length takes four bits for each of these.
const HEX: &[u8; 16] = b"0123456789abcdef";
/// Bytes are overwritten until this many in a row are unchanged.
const UNCHANGED_MIN: usize = 3;

/// How an edit is written. Each is that many zero bits and a one, so the commonest come first.
const DIGITS: u32 = 0;
const NUMBER: u32 = 1;
const HEX_WORD: u32 = 2;
const WORD: u32 = 3;
const OVERWRITE: u32 = 4;

type Writer = BitWriter<Vec<u8>, LittleEndian>;

fn is_in_field(byte: &&u8) -> bool {
    matches!(byte, b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' | b'.' | b'-' | b'+')
}

/// The rest of the field with which `text` begins.
fn field(text: &[u8]) -> &[u8] {
    &text[..text.iter().take_while(is_in_field).count()]
}

/// A Rice code, for numbers from `least` on. Its low part is as wide as their mean.
#[derive(Clone, Copy)]
struct Rice {
    least: u32,
    width: u32,
}

impl Rice {
    fn fitting(numbers: impl ExactSizeIterator<Item = u32> + Clone) -> Self {
        let (least, count) = (numbers.clone().min().unwrap_or(0).min(1), numbers.len() as u32);
        Self {
            least,
            width: (numbers.map(|it| it - least).sum::<u32>() / count.max(1)).max(1).ilog2(),
        }
    }

    fn write_terms(self, bits: &mut Writer) -> std::io::Result<()> {
        bits.write::<1, _>(self.least).and(bits.write::<5, _>(self.width))
    }

    fn write(self, bits: &mut Writer, number: u32) -> std::io::Result<()> {
        let number = number - self.least;
        bits.write_unary::<0>(number >> self.width)?;
        if self.width == 0 {
            Ok(())
        } else {
            bits.write_var(self.width, number & ((1 << self.width) - 1))
        }
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let mut at = 0;
    for (a, b) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        match u128::from_le_bytes(*a) ^ u128::from_le_bytes(*b) {
            0 => at += a.len(),
            bits => return at + bits.trailing_zeros() as usize / 8,
        }
    }
    at + a[at..].iter().zip(&b[at..]).take_while(|(a, b)| a == b).count()
}

/// How many bits the digits of `field` take together, at 3.322 each. `None` if it has none, or too many.
fn digit_bits(field: &[u8]) -> Option<u32> {
    let digits = field.iter().filter(|it| it.is_ascii_digit()).count();
    (1..=DIGITS_MAX).contains(&digits).then(|| bits_for(digits))
}

fn bits_for(digits: usize) -> u32 {
    digits as u32 * 3322 / 1000 + 1
}

/// After the bytes that are the `same`, `new` replaces `old`.
struct Edit<'a> {
    same: &'a [u8],
    new: &'a [u8],
    old: &'a [u8],
    is_field: bool,
}

/// The first edit that `new` and `old` need, which must differ. `None` if they do not fall in step again.
fn next_edit<'a>(new: &'a [u8], old: &'a [u8]) -> Option<Edit<'a>> {
    let skip = common_prefix(new, old);
    let (same, new, old) = (&old[..skip], &new[skip..], &old[skip..]);
    let (new_field, old_field) = (field(new), field(old));
    let (new_end, old_end) = (new.get(new_field.len()), old.get(old_field.len()));
    // Binary bytes can look like letters, but hardly ever end like a field.
    let is_text = |it: &u8| it.is_ascii_punctuation() || it.is_ascii_whitespace();
    if new_end == old_end && new_end.is_none_or(is_text) {
        return Some(Edit { same, new: new_field, old: old_field, is_field: true });
    }
    let is_in_step = |at: &usize| {
        new[*at..].iter().take(UNCHANGED_MIN).eq(old[*at..].iter().take(UNCHANGED_MIN))
    };
    let length = (1..=new.len().min(old.len()).min(u8::MAX.into())).find(is_in_step)?;
    Some(Edit { same, new: &new[..length], old: &old[..length], is_field: false })
}

/// `None` unless the two have the same shape, and this saves half of `new`.
pub(super) fn pack(new: &[u8], old: &[u8]) -> Option<Vec<u8>> {
    let (mut edits, mut new_rest, mut old_rest) = (Vec::with_capacity(128), new, old);
    while new_rest != old_rest {
        let edit = next_edit(new_rest, old_rest)?;
        new_rest = &new_rest[edit.same.len() + edit.new.len()..];
        old_rest = &old_rest[edit.same.len() + edit.old.len()..];
        edits.push(edit);
    }
    // What stands before one field that changes mostly stands before all. A header or a trailer may be the exception.
    let before =
        edits.get(edits.len() / 2).and_then(|it| it.same.iter().rfind(|it| !is_in_field(it)));
    let marker = before.copied().unwrap_or_default();
    let skips = Vec::from_iter(edits.iter().map(|Edit { same, .. }| {
        let rest = same.iter().rev().take_while(|it| **it != marker).count();
        [same.iter().filter(|it| **it == marker).count(), rest].map(|it| it as u32)
    }));
    let codes = [0, 1].map(|at| Rice::fitting(skips.iter().map(|it| it[at])));
    let mut bits = Writer::new(Vec::with_capacity(edits.len() * 4 + 16));
    bits.write::<8, _>(marker).and(bits.write::<16, _>(edits.len() as u32)).ok()?;
    codes.iter().try_for_each(|it| it.write_terms(&mut bits)).ok()?;
    for (edit, skip) in edits.into_iter().zip(skips) {
        codes.iter().zip(skip).try_for_each(|(code, it)| code.write(&mut bits, it)).ok()?;
        write_edit(&mut bits, &edit).ok()?;
    }
    bits.byte_align().ok()?;
    Some(bits.into_writer()).filter(|it| it.len() < new.len() / 2)
}

/// It fails on a word of over 255 bytes.
fn write_edit(bits: &mut Writer, &Edit { new, old, is_field, .. }: &Edit) -> std::io::Result<()> {
    let is_alike = |(a, b): (&u8, &u8)| a == b || a.is_ascii_digit() && b.is_ascii_digit();
    let is_as_long = is_field && new.len() == old.len();
    let has_shape = is_as_long && new.iter().zip(old).all(is_alike);
    let is_made_of = |symbols: &[u8]| new.iter().all(|it| symbols.contains(it));
    let write_symbols = |bits: &mut Writer, symbols: &[u8]| {
        let mut places = new.iter().flat_map(|byte| symbols.iter().position(|it| it == byte));
        places.try_for_each(|at| bits.write::<4, _>(at as u8))
    };
    if let Some(width) = digit_bits(old).filter(|_| has_shape) {
        let digits = new.iter().filter(|it| it.is_ascii_digit());
        bits.write_unary::<1>(DIGITS)?;
        bits.write_var(width, digits.fold(0, |sum, it| sum * 10 + u64::from(it - b'0')))
    } else if is_field && is_made_of(SYMBOLS) {
        bits.write_unary::<1>(NUMBER)?;
        write_symbols(bits, SYMBOLS)?;
        bits.write::<4, _>(END)
    } else if is_as_long && is_made_of(HEX) {
        bits.write_unary::<1>(HEX_WORD)?;
        write_symbols(bits, HEX)
    } else {
        bits.write_unary::<1>(if is_field { WORD } else { OVERWRITE })?;
        bits.write::<8, _>(new.len() as u32)?;
        bits.write_bytes(new)
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_chacha::rand_core::{Rng, SeedableRng};

    use super::*;

    fn text(fields: &[String]) -> Vec<u8> {
        let named =
            fields.iter().enumerate().map(|(at, it)| format!("\"a_long_name_for_{at}\":{it}"));
        format!("{{{}}}", Vec::from_iter(named).join(",")).into_bytes()
    }

    fn any_field(rng: &mut impl Rng) -> String {
        let number = rng.next_u64() >> (rng.next_u32() % 64);
        match rng.next_u32() % 7 {
            0 => format!("{:.3}", number as f64 / -1e3),
            1 => format!("{:e}", number as f32),
            2 => format!("{:05}", number % 1000),
            3 => ["true", "false", "null", ""][number as usize % 4].into(),
            4 => format!("{number:x}"),
            _ => number.to_string(),
        }
    }

    #[test]
    fn any_change_of_fields_comes_back_whole_and_no_damage_causes_a_panic() {
        let rng = &mut ChaCha20Rng::from_seed([0; 32]);
        for _ in 0..2000 {
            let mut fields = Vec::from_iter((0..12).map(|_| any_field(rng)));
            let old = text(&fields);
            (0..rng.next_u32() % 6)
                .for_each(|_| fields[rng.next_u32() as usize % 12] = any_field(rng));
            let new = text(&fields);
            let mut packed = pack(&new, &old).expect("only fields differ");
            assert_eq!(unpack(&packed, &old), Some(new.into()));
            let at = rng.next_u32() as usize % packed.len();
            packed[at] ^= 1 << (rng.next_u32() % 8);
            _ = (unpack(&packed, &old), unpack(&packed[..at], &old), unpack(&packed, &old[at..]));
        }
    }

    #[test]
    fn a_number_of_five_digits_takes_about_three_bytes() {
        let [old, new] = [10_000, 99_000]
            .map(|from| text(&Vec::from_iter((from..from + 100).map(|it| it.to_string()))));
        assert!(pack(&new, &old).unwrap().len() <= 305);
    }

    #[test]
    fn binary_bytes_are_overwritten_whatever_they_look_like() {
        let rng = &mut ChaCha20Rng::from_seed([0; 32]);
        let mut packed_count = 0;
        for _ in 0..10_000 {
            let [old, new] = [(); 2].map(|()| {
                let fields = [any_field(rng), "7".into(), "8".into(), "9".into()];
                [&u64::from(rng.next_u32() >> 12).to_le_bytes()[..], &text(&fields)].concat()
            });
            let Some(packed) = pack(&new, &old) else { continue };
            assert_eq!(unpack(&packed, &old), Some(new.into()));
            packed_count += 1;
        }
        assert!(packed_count > 9700, "{packed_count}");
    }

    #[test]
    fn another_shape_is_left_to_zstd() {
        let old = text(&["1".into(), "2".into()]);
        let long = text(&["1".into(), "x".repeat(256)]);
        for new in [
            &old[..old.len() - 1],
            &[&old[..], b" "].concat(),
            &text(&["[1]".into(), "2".into()]),
            &long,
        ] {
            assert_eq!(pack(new, &old), None);
        }
        assert_eq!(pack(&old, &[]), None);
    }
}
