//! Proves some slots of a view against the view's hash.
//!
//! [`View::hash`] is BLAKE3, which is a tree over chunks of 1,024 bytes. A **path** is the rest of each
//! chunk that holds a chosen slot, and the hashes of the subtrees that hold none.

use std::collections::BTreeMap;
use std::ops::Range;

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use blake3::{CHUNK_LEN, Hasher};
use borsh::{BorshDeserialize, BorshSerialize};

use super::View;
use crate::crypto::{Digest, encode};
use crate::members::Members;

/// Slot i lies at byte 12 + 40 i of what [`View::hash`] hashes.
const HEAD_BYTES: usize = 12;
const SLOT_BYTES: usize = 40;

/// BLAKE3 hashes this many bytes several times as fast together as chunk by chunk.
const WIDE_BYTES: usize = 16 * CHUNK_LEN;

type Span = Range<usize>;

/// What a view's hash needs besides the versions of the chosen slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path {
    /// The bytes of each chunk with a chosen slot, less those slots, from left to right.
    pub gaps: Vec<u8>,
    /// The hash of each largest subtree with no chosen slot, from left to right.
    pub siblings: Vec<ChainingValue>,
}

/// A view's hash tree, from which any number of paths can be taken.
pub struct ViewTree {
    bytes: Vec<u8>,
    /// By where each subtree starts and ends. A whole view's tree leaves out the small ones.
    hashes: BTreeMap<(usize, usize), ChainingValue>,
    root: Digest,
}

fn halves(span: &Span) -> Option<[Span; 2]> {
    (span.len() > CHUNK_LEN).then(|| {
        let middle = span.start + left_subtree_len(span.len() as u64) as usize;
        [span.start..middle, middle..span.end]
    })
}

/// Where the chosen slots begin, in rising order.
struct Starts(Vec<usize>);

impl Starts {
    fn of(chosen: &Members) -> Self {
        Self(chosen.iter().map(|slot| HEAD_BYTES + usize::from(slot) * SLOT_BYTES).collect())
    }

    fn touch(&self, span: &Span) -> bool {
        let first = self.0.partition_point(|start| start + SLOT_BYTES <= span.start);
        self.0.get(first).is_some_and(|start| *start < span.end)
    }

    /// The places in `chunk` that only a path can fill.
    fn gaps(&self, chunk: &Span) -> impl Iterator<Item = usize> {
        chunk.clone().filter(|at| *at >= HEAD_BYTES && !self.touch(&(*at..at + 1)))
    }
}

/// What is left of a path that is being checked.
struct Reading<'a> {
    chosen: Starts,
    gaps: &'a [u8],
    siblings: &'a [ChainingValue],
}

impl ViewTree {
    pub fn new(view: &View) -> Self {
        Self::build(view, None).expect("a whole view lacks nothing")
    }

    /// The tree of the view with that `hash`, if it has the `chosen` slots of `view`. The other slots of
    /// `view` count only for their number. It gives paths for any of those that were chosen.
    pub fn check(view: &View, chosen: &Members, path: &Path, hash: Digest) -> Option<Self> {
        let mut reading =
            Reading { chosen: Starts::of(chosen), gaps: &path.gaps, siblings: &path.siblings };
        let tree = Self::build(view, Some(&mut reading))?;
        let are_slots = chosen.iter().all(|slot| usize::from(slot) < view.0.len());
        let is_used_up = reading.gaps.is_empty() && reading.siblings.is_empty();
        (are_slots && is_used_up && tree.root == hash).then_some(tree)
    }

    fn build(view: &View, mut reading: Option<&mut Reading>) -> Option<Self> {
        let bytes = encode(&("view", &*view.leaves()));
        let all = 0..bytes.len();
        let mut tree = Self { bytes, hashes: BTreeMap::new(), root: Digest::default() };
        let root = match halves(&all) {
            Some([left, right]) => {
                let left = tree.hash(left, reading.as_deref_mut())?;
                merge_subtrees_root(&left, &tree.hash(right, reading)?, Mode::Hash)
            }
            None => blake3::hash(tree.fill(all, reading)?),
        };
        Some(Self { root: Digest(root.into()), ..tree })
    }

    fn hash(&mut self, span: Span, mut reading: Option<&mut Reading>) -> Option<ChainingValue> {
        let hash = if let Some(it) = reading.as_deref_mut().filter(|it| !it.chosen.touch(&span)) {
            *it.siblings.split_off_first()?
        } else if reading.is_none() && span.len() <= WIDE_BYTES {
            self.hash_bytes(&span)
        } else if let Some([left, right]) = halves(&span) {
            let left = self.hash(left, reading.as_deref_mut())?;
            merge_subtrees_non_root(&left, &self.hash(right, reading)?, Mode::Hash)
        } else {
            self.fill(span.clone(), reading)?;
            self.hash_bytes(&span)
        };
        self.hashes.insert((span.start, span.end), hash);
        Some(hash)
    }

    fn hash_bytes(&self, span: &Span) -> ChainingValue {
        let bytes = &self.bytes[span.clone()];
        Hasher::new().set_input_offset(span.start as u64).update(bytes).finalize_non_root()
    }

    /// The chunk's bytes, once the path has filled its gaps.
    fn fill(&mut self, chunk: Span, reading: Option<&mut Reading>) -> Option<&[u8]> {
        if let Some(Reading { chosen, gaps, .. }) = reading {
            for at in chosen.gaps(&chunk) {
                self.bytes[at] = *gaps.split_off_first()?;
            }
        }
        Some(&self.bytes[chunk])
    }

    pub fn path(&self, chosen: &Members) -> Path {
        let (chosen, all, mut path) = (Starts::of(chosen), 0..self.bytes.len(), Path::default());
        let mut open = vec![all.clone()];
        while let Some(span) = open.pop() {
            if span != all && !chosen.touch(&span) {
                let known = self.hashes.get(&(span.start, span.end)).copied();
                path.siblings.push(known.unwrap_or_else(|| self.hash_bytes(&span)));
            } else if let Some([left, right]) = halves(&span) {
                open.extend([right, left]);
            } else {
                path.gaps.extend(chosen.gaps(&span).map(|at| self.bytes[at]));
            }
        }
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::lattice::Version;

    fn view(slots: NodeId) -> View {
        let version =
            |slot: NodeId| Version { seq: u64::from(slot) + 4, digest: Digest::of(&encode(&slot)) };
        View::of((0..slots).map(version).collect())
    }

    fn only(whole: &View, chosen: &Members) -> View {
        let mut part = View::empty(whole.0.len());
        whole.entries().filter(|it| chosen.contains(it.slot)).for_each(|it| _ = part.join(&it));
        part
    }

    #[test]
    fn a_path_proves_the_chosen_slots_and_no_other_version_of_them() {
        for slots in (1..=130).chain([600, 10_000, 16_384]) {
            let (whole, step) = (view(slots), usize::from(slots / 131) * 20 + 1);
            let (tree, hash) = (ViewTree::new(&whole), whole.hash());
            for slot in (0..slots).step_by(step).chain([slots - 1]) {
                let chosen = Members::from_iter([slot / 2, slot]);
                let (mut part, path) = (only(&whole, &chosen), tree.path(&chosen));
                assert!(ViewTree::check(&part, &chosen, &path, hash).is_some(), "{slot}/{slots}");
                part.0[usize::from(slot)].digest.0[31] ^= 1;
                assert!(ViewTree::check(&part, &chosen, &path, hash).is_none(), "{slot}/{slots}");
            }
        }
    }

    #[test]
    fn a_checked_path_narrows_to_fewer_slots_and_does_not_widen() {
        let (whole, chosen) = (view(600), Members::from_iter((20..70).chain([400])));
        let (tree, part) = (ViewTree::new(&whole), only(&whole, &chosen));
        let checked = ViewTree::check(&part, &chosen, &tree.path(&chosen), whole.hash()).unwrap();
        for fewer in [Members::default(), Members::from_iter([25, 400])] {
            assert_eq!(checked.path(&fewer), tree.path(&fewer));
        }
        for extra in [19, 300, 600] {
            let more = Members::from_iter(chosen.iter().chain([extra]));
            assert!(ViewTree::check(&part, &more, &tree.path(&chosen), whole.hash()).is_none());
        }
    }
}
