//! What an entry's bytes hold: the slot's value, and after it the site's claims on pools.
//!
//! A new value with no claims is the bare value, as in every release. Any other body is the value and then a
//! **tail**: the claims, their length, a byte of flags and [`MARK`]. The kernel only carries claims
//! on (C1). `stillframe-reserve` reads them.

use std::sync::LazyLock;

use blake3::Hasher;
use bytes::Bytes;

use super::{Seq, VALUE_BYTES_MAX, Version};
use crate::crypto::Digest;
use crate::{NodeId, Roster};

/// The most that one site's claims take, on all pools together.
pub const CLAIMS_BYTES_MAX: usize = 8192;
/// The most that an entry holds.
pub const BODY_BYTES_MAX: usize = VALUE_BYTES_MAX + CLAIMS_BYTES_MAX + 3 + MARK.len();

/// It was drawn at random, so no value ends with it by chance. A new value that does gets a tail with
/// no claims, and one from before there were claims is [wrapped](super::wrapped).
pub(super) const MARK: &[u8; 16] =
    b"\x76\x6b\xcd\xb2\x50\x81\xd2\x7e\xb4\x7d\x8f\x7f\xef\x94\x62\x29";

/// The digest of a body with claims and no value begins with this, and no other does.
const CLAIMS_MARK: &[u8; 6] = b"\xc1\xa1\x5e\x93\x0d\x74";
/// That of any body with a tail begins with this much of it. So does that of one bare value in 65,536.
const TAIL_MARK_BYTES: usize = 2;

/// C1: in place of a value's claims, this says that the annex has them. Wire version 8 takes it for a
/// garbled list, and so counts the site at its full rating.
const POINTER: &[u8] = b"\xff\xff";
/// An update with these in place of claims is a sweep. They are too short to name a roster, so it sets none.
const SWEEP: &[u8] = b"\0";
/// A take has this many random bytes where claims would be.
const TAKE_BYTES: usize = 16;

const HAS_VALUE: u8 = 1;
const IS_OF_EARLIER_KEY: u8 = 2;
/// Releases that do not know this flag read such a body as any other.
const IS_REPEAT: u8 = 4;
/// The bits above it have the number of the [write that is repeated](Body::repeated_write).
const WRITE_SHIFT: u32 = 3;

/// Any bytes are a body, since a liar may sign any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Body<'a> {
    /// `None` if the process that signed it had claimed, but had not been given a value.
    pub value: Option<&'a [u8]>,
    pub claims: &'a [u8],
    /// The claims were carried on from a key that has been replaced, so they may be a thief's.
    pub is_of_earlier_key: bool,
}

impl<'a> Body<'a> {
    /// A process numbers its writes from 1 to this, and then begins again.
    pub const WRITE_NUMBER_MAX: u8 = u8::MAX >> WRITE_SHIFT;

    pub fn of(bytes: &'a [u8]) -> Self {
        let bare = |value| Self { value: Some(value), ..Self::default() };
        Self::unwrapped(bytes).map(bare).or_else(|| Self::with_tail(bytes)).unwrap_or(bare(bytes))
    }

    pub(super) fn with_tail(bytes: &'a [u8]) -> Option<Self> {
        let (rest, &[low, high, flags]) = bytes.strip_suffix(MARK)?.split_last_chunk()?;
        let length = usize::from(u16::from_le_bytes([low, high]));
        let (value, claims) = rest.split_at(rest.len().checked_sub(length)?);
        let value = (flags & HAS_VALUE != 0 || !value.is_empty()).then_some(value);
        Some(Self { value, claims, is_of_earlier_key: flags & IS_OF_EARLIER_KEY != 0 })
    }

    /// The value and the tail, either of which may be empty.
    pub fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
        match Self::unwrapped(bytes) {
            Some(value) => (value, &[]),
            None => bytes.split_at(Body::of(bytes).value.map_or(0, <[u8]>::len)),
        }
    }

    /// Whether the value has at most `value_max` bytes, and the claims are within their limit.
    pub fn fits(bytes: &[u8], value_max: usize) -> bool {
        let Body { value, claims, .. } = Body::of(bytes);
        value.is_none_or(|value| value.len() <= value_max) && claims.len() <= CLAIMS_BYTES_MAX
    }

    /// A body's digest, from the plain hash of its value. So claims can be proved without values.
    pub fn digest(value: Digest, tail: &[u8]) -> Digest {
        let mut digest = match tail {
            [] => value,
            _ => marked(WITH_CLAIMS.clone().update(&value.0).update(tail)),
        };
        if Body::of(tail).value.is_none() && value == Digest::plain(b"") {
            digest.0[..CLAIMS_MARK.len()].copy_from_slice(CLAIMS_MARK);
        } else if Self::has_only_claims(digest) {
            // One hash in 2^48 has the mark by chance.
            digest.0[TAIL_MARK_BYTES] ^= 1;
        }
        digest
    }

    /// What stands in a view's hash for a slot and its annex, or for those and its take. It cannot
    /// pass for a body's digest, nor prove that there are no claims.
    pub(super) fn digest_of_cells(versions: [Version; 2], is_take: bool) -> Digest {
        let mut hasher = if is_take { WITH_TAKE.clone() } else { WITH_ANNEX.clone() };
        borsh::to_writer(&mut hasher, &versions).expect("hashing cannot fail");
        marked(&hasher)
    }

    pub fn points_to_annex(&self) -> bool {
        self.value.is_some() && self.claims == POINTER
    }

    /// R23: the body of the takes of the process that has drawn `life`.
    pub fn take(life: Digest) -> Bytes {
        Body { claims: &life.0[..TAKE_BYTES], ..Body::default() }.encode()
    }

    /// Whether a take can have this body.
    pub fn fits_take(bytes: &[u8]) -> bool {
        matches!(Body::of(bytes), Body { value: None, claims, .. } if claims.len() == TAKE_BYTES)
    }

    /// Whether the body with this digest has no value.
    pub fn has_only_claims(digest: Digest) -> bool {
        digest.0.starts_with(CLAIMS_MARK)
    }

    /// If this is false, the digest alone proves that its body has no claims.
    pub fn may_have_tail(digest: Digest) -> bool {
        digest.0.starts_with(&CLAIMS_MARK[..TAIL_MARK_BYTES])
    }

    /// Whether the body's value was only saved again. It is then no news, unless the slot had another.
    pub fn is_repeat(bytes: &[u8]) -> bool {
        Body::repeat_flags(bytes) != 0
    }

    /// The number of the write that the body repeats, or 0 if it names none. Between two repeats that
    /// name different ones, the value was written anew.
    pub fn repeated_write(bytes: &[u8]) -> u8 {
        Body::repeat_flags(bytes) >> WRITE_SHIFT
    }

    fn repeat_flags(bytes: &[u8]) -> u8 {
        let flags = Body::split(bytes).1.iter().rev().nth(MARK.len());
        flags.filter(|it| *it & IS_REPEAT != 0).map_or(0, |it| it & !(IS_REPEAT - 1))
    }

    pub fn encode(self) -> Bytes {
        self.encode_as(0)
    }

    fn encode_as(self, repeat_flags: u8) -> Bytes {
        let Self { value, claims, is_of_earlier_key } = self;
        let flags = (u8::from(value.is_some()) * HAS_VALUE)
            | repeat_flags
            | (u8::from(is_of_earlier_key) * IS_OF_EARLIER_KEY);
        let length = (claims.len() as u16).to_le_bytes();
        [value.unwrap_or_default(), claims, &length, &[flags], MARK].concat().into()
    }

    /// The update that replaces the slot's value, and leaves its claims.
    pub fn setting_value(value: Bytes) -> Bytes {
        match value.ends_with(MARK) {
            true => Body { value: Some(&value), ..Body::default() }.encode(),
            false => value,
        }
    }

    /// The same, for a value that is only [saved again](Body::is_repeat).
    pub fn repeating_value(value: &[u8], write: u8) -> Bytes {
        Body { value: Some(value), ..Body::default() }.encode_as(IS_REPEAT | write << WRITE_SHIFT)
    }

    /// The update that replaces the slot's claims, and leaves its value. They must build on what the
    /// slot held under the roster with that number.
    pub fn setting_claims(roster: u32, claims: &[u8]) -> Bytes {
        Body { claims: &[&roster.to_le_bytes(), claims].concat(), ..Body::default() }.encode()
    }

    /// The update that changes nothing. Its entry goes to the annex, and no correct voter cuts a lower
    /// one of the slot from then on.
    pub fn barrier() -> Bytes {
        Body::default().encode()
    }

    /// R25: a barrier that is acknowledged only once no value from before its process's take can land.
    /// Under wire version 8 it is a plain one.
    pub fn sweep() -> Bytes {
        Body { claims: SWEEP, ..Body::default() }.encode()
    }

    pub(crate) fn is_sweep(&self) -> bool {
        self.value.is_none() && self.claims == SWEEP
    }
}

// A view's hash takes one of these for most slots, so each key is derived only once.
static WITH_CLAIMS: LazyLock<Hasher> =
    LazyLock::new(|| Hasher::new_derive_key("stillframe value with claims"));
static WITH_ANNEX: LazyLock<Hasher> =
    LazyLock::new(|| Hasher::new_derive_key("stillframe slot with annex"));
static WITH_TAKE: LazyLock<Hasher> =
    LazyLock::new(|| Hasher::new_derive_key("stillframe slot with take"));

/// A hash that [may have a tail](Body::may_have_tail).
fn marked(hasher: &Hasher) -> Digest {
    let mut digest = Digest(hasher.finalize().into());
    digest.0[..TAIL_MARK_BYTES].copy_from_slice(&CLAIMS_MARK[..TAIL_MARK_BYTES]);
    digest
}

/// The newest claims that this process was given, and its newest value until that is forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Draft {
    /// As [`Body::setting_value`] or [`Body::repeating_value`] gave it.
    value: Option<Bytes>,
    /// With the number of the only roster under which they are signed.
    claims: Option<(u32, Bytes)>,
}

impl Draft {
    /// Whether an entry can hold the value or the claims that `update` sets.
    pub fn can_take(update: &[u8]) -> bool {
        match Body::of(update) {
            Body { value: None, claims, .. } => claims.len() <= size_of::<u32>() + CLAIMS_BYTES_MAX,
            _ => Body::fits(update, VALUE_BYTES_MAX),
        }
    }

    /// Says whether the update was a value.
    pub fn take(&mut self, update: Bytes) -> bool {
        let Body { value: None, claims, .. } = Body::of(&update) else {
            self.value = Some(update);
            return true;
        };
        if let Some((roster, claims)) = claims.split_first_chunk() {
            self.claims = Some((u32::from_le_bytes(*roster), update.slice_ref(claims)));
        }
        false
    }

    /// Later bodies have only claims, so they go to the annex and leave the slot's value alone.
    pub fn forget_value(&mut self) {
        self.value = None;
    }

    /// Later bodies carry on the claims that the slot shows.
    pub fn forget_claims(&mut self) {
        self.claims = None;
    }

    /// The length of its value.
    pub fn value_bytes(&self) -> usize {
        self.value.as_ref().map_or(0, Bytes::len)
    }

    /// C1: the site's newest claims, with no value. Claims that this process was never given are
    /// carried on from `shown`, the body that has them, at `seq`, in a view that covers all that was
    /// ever acknowledged. So are those that it was given under another roster, which it may have served
    /// past its end (H12).
    pub fn claims<'a>(
        &'a self,
        roster: &Roster,
        slot: NodeId,
        seq: Seq,
        shown: &'a [u8],
    ) -> Body<'a> {
        // A void slot has an odd seq.
        let mut body =
            if seq > 0 && seq.is_multiple_of(2) { Body::of(shown) } else { Body::default() };
        match self.claims.as_ref().filter(|(number, _)| *number == roster.number()) {
            Some((_, claims)) => (body.claims, body.is_of_earlier_key) = (claims, false),
            None if body.claims.is_empty() => {}
            None => body.is_of_earlier_key |= roster.pools().is_of_earlier_key(slot, seq),
        }
        Body { value: None, ..body }
    }

    /// Its value, if it has one, with those `claims`.
    pub fn with(&self, claims: Body) -> Bytes {
        match &self.value {
            Some(value) if claims.claims.is_empty() => value.clone(),
            Some(value) => {
                Body { value: Body::of(value).value, ..claims }.encode_as(Body::repeat_flags(value))
            }
            None => claims.encode(),
        }
    }

    /// Its value, which says that the annex has the claims.
    pub fn with_pointer(&self) -> Bytes {
        self.with(Body { claims: POINTER, ..Body::default() })
    }

    /// What the owner of `slot` signs under wire version 8: its value and its claims together.
    pub fn body(&self, roster: &Roster, slot: NodeId, seq: Seq, shown: &[u8]) -> Bytes {
        self.with(self.claims(roster, slot, seq, shown))
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;

    fn signed(shown: &[u8], updates: &[Bytes]) -> Bytes {
        let mut draft = Draft::default();
        updates.iter().for_each(|update| _ = draft.take(update.clone()));
        draft.body(&Roster::stand_in(1, 1).0, 0, if shown.is_empty() { 0 } else { 4 }, shown)
    }

    #[test]
    fn a_value_with_no_claims_is_stored_and_hashed_as_in_every_release() {
        for value in [&b""[..], b"5 kWh"] {
            assert_eq!(signed(b"old", &[Body::setting_value(value.into())]), value);
            assert_eq!(Digest::of(value).0, *blake3::hash(value).as_bytes());
        }
    }

    #[test]
    fn a_new_process_carries_claims_on_and_never_a_value() {
        let (value, claims) = (Body::setting_value("v".into()), Body::setting_claims(0, b"c"));
        let claimed = signed(b"", std::slice::from_ref(&claims));
        assert_eq!(Body::of(&claimed), Body { claims: b"c", ..Body::default() });
        let both = Body { value: Some(b"v"), claims: b"c", is_of_earlier_key: false };
        assert_eq!(Body::of(&signed(b"", &[claims.clone(), value.clone()])), both);
        assert_eq!(Body::of(&signed(&claimed, &[value])), both);
        assert_eq!(signed(b"v", &[claims]), claimed);
        let goes_to_annex = |body: &[u8]| Body::has_only_claims(Digest::of(body));
        assert!(goes_to_annex(&claimed) && !goes_to_annex(&both.encode()));
        assert!(!goes_to_annex(&Body { value: Some(b""), ..both }.encode()));
        assert!(!Body::has_only_claims(Body::digest(Digest::of(&claimed), b"")));
    }

    #[test]
    fn a_barrier_changes_no_claims() {
        let [old, new] = [b"old", b"new"].map(|it| Body::setting_claims(0, it));
        let shown = signed(b"", &[old]);
        assert_eq!(signed(&shown, &[Body::barrier()]), shown);
        assert_eq!(Body::of(&signed(&shown, &[new, Body::barrier()])).claims, b"new");
    }

    #[test]
    fn a_value_that_looks_like_claims_is_only_a_value() {
        for value in [Body::setting_claims(0, b"forged"), Bytes::from_static(MARK)] {
            for claims in [&b""[..], b"true"] {
                let shown = signed(b"", &[Body::setting_claims(0, claims)]);
                let body = signed(&shown, &[Body::setting_value(value.clone())]);
                assert_eq!(
                    Body::of(&body),
                    Body { value: Some(&value), claims, ..Body::default() }
                );
            }
        }
    }

    /// Whatever its tail says, no byte of a body lies outside the parts that have limits.
    #[test]
    fn no_body_over_the_total_limit_fits() {
        assert!(!Body::fits(&[0; VALUE_BYTES_MAX + 1], VALUE_BYTES_MAX));
        let at = BODY_BYTES_MAX + 1 - MARK.len() - 3;
        let mut bytes = [&vec![0; at + 3][..], MARK].concat();
        for (length, flags) in (0..=u16::MAX).flat_map(|it| (0..4).map(move |flags| (it, flags))) {
            let [low, high] = length.to_le_bytes();
            bytes[at..at + 3].copy_from_slice(&[low, high, flags]);
            assert!(!Body::fits(&bytes, VALUE_BYTES_MAX), "{length} {flags}");
        }
    }

    #[test]
    fn the_largest_updates_that_an_owner_takes_make_a_body_within_the_total_limit() {
        let value = Body::setting_value([&[0; VALUE_BYTES_MAX - 16][..], MARK].concat().into());
        let claims = Body::setting_claims(0, &[0; CLAIMS_BYTES_MAX]);
        assert!(Draft::can_take(&value) && Draft::can_take(&claims));
        let shown = signed(b"", std::slice::from_ref(&claims));
        // The claims are its own, or are carried on at their full size.
        for body in [signed(b"", &[value.clone(), claims]), signed(&shown, &[value])] {
            assert!(Body::fits(&body, VALUE_BYTES_MAX));
            assert_eq!(body.len(), BODY_BYTES_MAX);
        }
    }

    #[test]
    fn each_part_has_its_own_limit_and_is_in_the_digest() {
        let body = |value: usize, claims: usize| {
            Body { value: Some(&vec![0; value]), claims: &vec![0; claims], ..Body::default() }
                .encode()
        };
        let largest = body(VALUE_BYTES_MAX, CLAIMS_BYTES_MAX);
        assert!(Body::fits(&largest, VALUE_BYTES_MAX) && largest.len() == BODY_BYTES_MAX);
        assert!(!Body::fits(&body(VALUE_BYTES_MAX + 1, 0), VALUE_BYTES_MAX));
        assert!(!Body::fits(&body(0, CLAIMS_BYTES_MAX + 1), VALUE_BYTES_MAX));
        let digests = [body(1, 1), body(1, 2), body(2, 1)].map(|it| Digest::of(&it));
        assert!(digests.into_iter().all(Body::may_have_tail));
        assert_eq!(std::collections::BTreeSet::from(digests).len(), 3);
    }
}
