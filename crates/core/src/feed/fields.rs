//! Writes a text as the fields in which it differs from another of the same shape, such as last round's JSON.
//!
//! A **field** is a run of letters, digits and the signs of numbers. An edit skips to the first byte that differs,
//! and replaces the rest of that field. A number of unchanged shape takes only the bits of its digits. For telemetry
//! that is half of what zstd needs once most fields have changed, and several times as quick both ways.

use bitstream_io::{BitRead, BitReader, BitWrite, BitWriter, LittleEndian};

use crate::lattice::BODY_BYTES_MAX;

/// So many fit in 64 bits.
const DIGITS_MAX: usize = 19;
/// A number of another shape takes four bits for each of these, and for its end.
const SYMBOLS: &[u8; 15] = b"0123456789.-+eE";
const END: u8 = SYMBOLS.len() as u8;

type Writer = BitWriter<Vec<u8>, LittleEndian>;
type Reader<'a> = BitReader<&'a [u8], LittleEndian>;

/// The rest of the field with which `text` begins.
fn field(text: &[u8]) -> &[u8] {
    let is_in = |byte: &&u8| byte.is_ascii_alphanumeric() || b".-+".contains(byte);
    &text[..text.iter().take_while(is_in).count()]
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let at = 8 * words.take_while(|(a, b)| a == b).count();
    at + a[at..].iter().zip(&b[at..]).take_while(|(a, b)| a == b).count()
}

/// How many bits the digits of `field` take together. `None` if it has none, or too many.
fn digit_bits(field: &[u8]) -> Option<u32> {
    let digits = field.iter().filter(|it| it.is_ascii_digit()).count();
    (1..=DIGITS_MAX).contains(&digits).then(|| (10_u64.pow(digits as u32) - 1).ilog2() + 1)
}

/// `None` unless the two differ only in fields, and this saves half of `new`.
pub(super) fn pack(new: &[u8], old: &[u8]) -> Option<Vec<u8>> {
    let (mut edits, mut new_rest, mut old_rest) = (Vec::new(), new, old);
    loop {
        let skip = common_prefix(new_rest, old_rest);
        let (new_field, old_field) = (field(&new_rest[skip..]), field(&old_rest[skip..]));
        (new_rest, old_rest) =
            (&new_rest[skip + new_field.len()..], &old_rest[skip + old_field.len()..]);
        if new_field.is_empty() && old_field.is_empty() {
            break;
        }
        edits.push((skip as u32, new_field, old_field));
    }
    (new_rest.is_empty() && old_rest.is_empty()).then_some(())?;
    // Skips are in a Rice code, whose low part is as wide as their mean.
    let skipped: u32 = edits.iter().map(|it| it.0).sum();
    let width = (skipped / (edits.len() as u32).max(1)).max(1).ilog2();
    let mut bits = Writer::new(Vec::new());
    bits.write::<5, _>(width).and(bits.write::<16, _>(edits.len() as u32)).ok()?;
    for (skip, new_field, old_field) in edits {
        bits.write_unary::<0>(skip >> width).ok()?;
        bits.write_var(width, skip & ((1 << width) - 1)).ok()?;
        write_field(&mut bits, new_field, old_field).ok()?;
    }
    bits.byte_align().ok()?;
    Some(bits.into_writer()).filter(|it| it.len() < new.len() / 2)
}

/// It fails on a word of over 255 bytes.
fn write_field(bits: &mut Writer, new: &[u8], old: &[u8]) -> std::io::Result<()> {
    let is_alike = |(a, b): (&u8, &u8)| a == b || a.is_ascii_digit() && b.is_ascii_digit();
    let has_shape = new.len() == old.len() && new.iter().zip(old).all(is_alike);
    let width = digit_bits(old).filter(|_| has_shape);
    bits.write_bit(width.is_some())?;
    if let Some(width) = width {
        let digits = new.iter().filter(|it| it.is_ascii_digit());
        return bits.write_var(width, digits.fold(0, |sum, it| sum * 10 + u64::from(it - b'0')));
    }
    let symbol = |byte: &u8| SYMBOLS.iter().position(|it| it == byte).map(|at| at as u8);
    let symbols = Option::<Vec<_>>::from_iter(new.iter().map(symbol));
    bits.write_bit(symbols.is_some())?;
    match symbols {
        Some(symbols) => symbols.into_iter().chain([END]).try_for_each(|it| bits.write::<4, _>(it)),
        None => bits.write::<8, _>(new.len() as u32).and_then(|()| bits.write_bytes(new)),
    }
}

/// `None` if `packed` does not fit `old`, or makes a longer body than any slot can have.
pub(super) fn unpack(packed: &[u8], mut old: &[u8]) -> Option<Vec<u8>> {
    let (mut bits, mut new) = (Reader::new(packed), Vec::with_capacity(old.len() + old.len() / 32));
    let (width, edits) = (bits.read::<5, u32>().ok()?, bits.read::<16, u32>().ok()?);
    for _ in 0..edits {
        let skip =
            u64::from(bits.read_unary::<0>().ok()?) << width | bits.read_var::<u64>(width).ok()?;
        let (same, rest) = old.split_at_checked(skip.try_into().ok()?)?;
        let old_field = field(rest);
        new.extend_from_slice(same);
        read_field(&mut bits, &mut new, old_field)?;
        old = &rest[old_field.len()..];
    }
    new.extend_from_slice(old);
    Some(new).filter(|it| it.len() <= BODY_BYTES_MAX)
}

/// Adds the field that replaces `old`. It is at most twice as long as its bits' bytes, or else as long as `old`.
fn read_field(bits: &mut Reader, new: &mut Vec<u8>, old: &[u8]) -> Option<()> {
    let start = new.len();
    if bits.read_bit().ok()? {
        let mut number: u64 = bits.read_var(digit_bits(old)?).ok()?;
        new.extend_from_slice(old);
        for digit in new[start..].iter_mut().rev().filter(|it| it.is_ascii_digit()) {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
    } else if bits.read_bit().ok()? {
        while let Some(symbol) = SYMBOLS.get(usize::from(bits.read::<4, u8>().ok()?)) {
            new.push(*symbol);
        }
    } else {
        new.resize(start + usize::from(bits.read::<8, u8>().ok()?), 0);
        bits.read_bytes(&mut new[start..]).ok()?;
    }
    Some(())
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
            assert_eq!(unpack(&packed, &old), Some(new));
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
