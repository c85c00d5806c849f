//! Changes the fields of anything that has a Borsh encoding, and makes up new items.
//!
//! Borsh writes each number, tag, length, hash and string of bytes in one call, and reads it in one. So
//! those calls show where the fields are, and nothing here knows any type. A new kind of message needs
//! no code to be covered.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use fastrand::Rng;
use stillframe_core::crypto::Preimage;

type Field = Vec<u8>;

/// So many fields of each width are remembered, and so many preimages.
const SAMPLES_MAX: usize = 48;
const PREIMAGES_MAX: usize = 2048;
/// Many changes leave something that does not decode.
const TRIES_MAX: usize = 24;
/// A changed length can ask for billions of fields.
const MADE_UP_BYTES_MAX: usize = 200_000;
const LENGTH_BYTES: usize = size_of::<u32>();

pub struct Mutator {
    pub rng: Rng,
    /// Fields that it has lately seen, by their width. They make likely rounds, ids and hashes.
    samples: BTreeMap<usize, VecDeque<Field>>,
    preimages: VecDeque<Preimage>,
}

impl Mutator {
    pub fn new(rng: Rng) -> Self {
        Self { rng, samples: BTreeMap::new(), preimages: VecDeque::new() }
    }

    pub fn learn(&mut self, item: &impl BorshSerialize) {
        for field in fields_of(item).into_iter().filter(|it| (2..=96).contains(&it.len())) {
            let samples = self.samples.entry(field.len()).or_default();
            if !samples.contains(&field) {
                samples.push_front(field);
                samples.truncate(SAMPLES_MAX);
            }
        }
    }

    pub fn learn_preimages(&mut self, preimages: Vec<Preimage>) {
        preimages.into_iter().for_each(|it| self.preimages.push_front(it));
        self.preimages.truncate(PREIMAGES_MAX);
    }

    /// `item` with a few changes, or as it is if no change was found that decodes.
    pub fn mutate<T: BorshSerialize + BorshDeserialize>(&mut self, item: T) -> T {
        self.learn(&item);
        let original = fields_of(&item);
        let mutant = (0..TRIES_MAX).find_map(|_| {
            let mut fields = original.clone();
            let mutant = if self.rng.u8(..8) == 0 {
                T::deserialize(&mut &self.with_preimage(&fields)?[..]).ok()?
            } else {
                let changes = [1, 1, 1, 2, 4][self.rng.usize(..5)];
                (0..changes).try_for_each(|_| self.change(&mut fields))?;
                self.decode(fields)?
            };
            (fields_of(&mutant) != original).then_some(mutant)
        });
        mutant.unwrap_or(item)
    }

    pub fn make_up<T: BorshDeserialize>(&mut self) -> Option<T> {
        let tag = self.rng.u8(..64);
        (0..TRIES_MAX).find_map(|_| self.decode(vec![vec![tag]]))
    }

    fn decode<T: BorshDeserialize>(&mut self, fields: Vec<Field>) -> Option<T> {
        let mut reader = Reader { mutator: self, fields: fields.into(), made_up: 0 };
        T::deserialize_reader(&mut reader).ok()
    }

    fn change(&mut self, fields: &mut Vec<Field>) -> Option<()> {
        // Each width is as likely as any other, so that a long list does not hide the fields around it.
        let mut widths = Vec::from_iter(fields.iter().map(|it| it.len().min(100)));
        widths.sort_unstable();
        widths.dedup();
        let width = self.rng.choice(widths)?;
        let at = self.pick(fields, |it| it.len().min(100) == width)?;
        let is_bytes = is_bytes(fields, at);
        if width == LENGTH_BYTES && self.rng.u8(..4) > 0 && self.change_list(fields, at).is_some() {
            return Some(());
        }
        match self.rng.u8(..4) {
            0 => fields[at] = self.made_up_field(fields[at].len()),
            1 => fields[at] = fields[self.pick(fields, |it| it.len() == fields[at].len())?].clone(),
            _ if width <= 8 => fields[at] = self.nearby(&fields[at]),
            _ => crate::mutate(&mut self.rng, &mut fields[at]),
        }
        if is_bytes && width > 8 {
            fields[at - 1] = field(fields[at].len() as u64, LENGTH_BYTES);
        }
        Some(())
    }

    fn pick(&mut self, fields: &[Field], fits: impl Fn(&Field) -> bool) -> Option<usize> {
        self.rng.choice(Vec::from_iter((0..fields.len()).filter(|at| fits(&fields[*at]))))
    }

    /// Takes the field at `at` for the length of a list, and drops, repeats or swaps items. An item is a run
    /// of fields whose widths come again as often as that length says.
    fn change_list(&mut self, fields: &mut Vec<Field>, at: usize) -> Option<()> {
        let (count, first) = (number(&fields[at]) as usize, at + 1);
        let shape = |at: usize| if is_bytes(fields, at) { 0 } else { fields[at].len() };
        let repeats = |stride: &usize| {
            (first + stride..first + stride * count).all(|at| shape(at) == shape(at - stride))
        };
        let longest = (fields.len() - first).checked_div(count)?.min(12);
        let stride = self.rng.choice(Vec::from_iter((1..=longest).filter(repeats)))?;
        let span = first..first + stride * count;
        let mut items = Vec::from_iter(fields[span.clone()].chunks(stride).map(<[_]>::to_vec));
        let (one, other) = (self.rng.usize(..count), self.rng.usize(..count));
        match self.rng.u8(..5) {
            0 => drop(items.remove(one)),
            1 => items.truncate(one),
            2 => items.swap(one, other),
            3 => items.insert(other, items[one].clone()),
            _ => items.resize(count + (1 << self.rng.u32(..8)), items[one].clone()),
        }
        fields[at] = field(items.len() as u64, LENGTH_BYTES);
        fields.splice(span, items.concat());
        Some(())
    }

    /// Writes what one of its hashes stands for over the encoding, from any field on. If a hash can stand
    /// for two things, that may put the other in the place of the first.
    fn with_preimage(&mut self, fields: &[Field]) -> Option<Vec<u8>> {
        let known = |field: &Field| self.preimages.iter().find(|it| it.0.0 == field[..]);
        let named = Vec::from_iter(fields.iter().filter(|it| it.len() == 32).flat_map(known));
        let (_, preimage) = self.rng.choice(named)?;
        let (before, after) = fields.split_at(self.rng.usize(..fields.len()));
        let after = after.concat();
        Some([&before.concat(), preimage, after.get(preimage.len()..).unwrap_or_default()].concat())
    }

    /// A number a little or one bit away from `old`, or at the edge of its range.
    fn nearby(&mut self, old: &[u8]) -> Field {
        let (value, bit) = (number(old), 1u64 << self.rng.usize(..8 * old.len().max(1)));
        let new = match self.rng.u8(..10) {
            0..4 => value.wrapping_add_signed(self.rng.i64(-4..=4)),
            4..7 => value ^ bit,
            7 => bit - self.rng.u64(..2),
            8 => u64::MAX - self.rng.u64(..4),
            _ => self.rng.u64(..2),
        };
        field(new, old.len())
    }

    fn made_up_field(&mut self, width: usize) -> Field {
        let sample = self.samples.get(&width).and_then(|it| self.rng.choice(it)).cloned();
        match (width, sample) {
            // Most of these are flags, tags and lengths.
            (1 | LENGTH_BYTES, _) if self.rng.u8(..4) > 0 => field(self.rng.u64(..2), width),
            (2..=8, Some(sample)) if self.rng.u8(..4) == 0 => self.nearby(&sample),
            (_, Some(sample)) if self.rng.u8(..8) > 0 => sample,
            (..=8, _) => field(self.rng.u64(..16), width),
            _ => vec![[0, u8::MAX, self.rng.u8(..)][self.rng.usize(..3)]; width],
        }
    }
}

fn number(field: &[u8]) -> u64 {
    field.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn field(number: u64, width: usize) -> Field {
    number.to_le_bytes()[..width].into()
}

/// Whether the field follows its own length.
fn is_bytes(fields: &[Field], at: usize) -> bool {
    at > 0 && fields[at - 1] == (fields[at].len() as u32).to_le_bytes()
}

fn fields_of(item: &impl BorshSerialize) -> Vec<Field> {
    let mut writer = Writer(Vec::new());
    item.serialize(&mut writer).expect("writing to memory cannot fail");
    writer.0
}

struct Writer(Vec<Field>);

impl io::Write for Writer {
    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.0.push(field.into());
        Ok(field.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives a decoder a field of whatever width it asks for, so that a changed tag or length still decodes.
struct Reader<'a> {
    mutator: &'a mut Mutator,
    fields: VecDeque<Field>,
    made_up: usize,
}

impl io::Read for Reader<'_> {
    fn read(&mut self, wanted: &mut [u8]) -> io::Result<usize> {
        let next = self.fields.iter().take(16).position(|it| it.len() == wanted.len());
        let next = next.filter(|at| *at == 0 || self.mutator.rng.bool());
        let field = next.and_then(|at| self.fields.drain(..=at).next_back()).unwrap_or_else(|| {
            self.made_up += wanted.len().max(64);
            self.mutator.made_up_field(wanted.len())
        });
        wanted.copy_from_slice(&field);
        Ok(if self.made_up > MADE_UP_BYTES_MAX { 0 } else { wanted.len() })
    }
}
