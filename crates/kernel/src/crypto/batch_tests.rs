//! Shows that a batch of Ed25519 signatures is accepted exactly when each one is by itself (G6).
//!
//! Ed25519 libraries differ on points of small order and on encodings that are not canonical. A hostile
//! site chooses its key and its signatures, so any difference would let it split the correct voters.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;
use sha2::{Digest as _, Sha512};

use super::{Digest, SecretKeys, Signature};
use crate::roster::{GuestEdit, GuestKeys, Limits, Listing, Member};
use crate::{NodeId, Roster};

type Point = [u8; 32];

const TOPIC: Digest = Digest([7; 32]);

/// Every encoding of a point of small order: the eight usual ones, and six that are not canonical.
fn small_points() -> Vec<Point> {
    // The field's prime, plus 0 or 1.
    let above_prime = |more: u8| {
        let mut point = [0xff; 32];
        (point[0], point[31]) = (0xed + more, 0x7f);
        point
    };
    let with_other_sign = |mut point: Point| {
        point[31] ^= 0x80;
        point
    };
    let mut all = Vec::from_iter(EIGHT_TORSION.map(|it| it.compress().0));
    all.extend([0, 1].map(above_prime));
    all.extend(all.clone().into_iter().map(with_other_sign));
    all.sort_unstable();
    all.dedup();
    all.retain(|it| CompressedEdwardsY(*it).decompress().is_some());
    assert_eq!(all.len(), 14);
    all
}

fn signature(nonce: Point, scalar: [u8; 32]) -> Signature {
    [nonce, scalar].concat().try_into().unwrap()
}

/// The signature of an ordinary secret, with points of small order added to its key and to its nonce.
fn with_torsion(in_key: usize, in_nonce: usize) -> (Point, Signature) {
    let (secret, drawn) = (Scalar::from(5_u8), Scalar::from(11_u8));
    let key = (ED25519_BASEPOINT_POINT * secret + EIGHT_TORSION[in_key]).compress().0;
    let nonce = (ED25519_BASEPOINT_POINT * drawn + EIGHT_TORSION[in_nonce]).compress().0;
    let hash = Sha512::digest([nonce, key, TOPIC.0].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
    (key, signature(nonce, (drawn + challenge * secret).to_bytes()))
}

/// The same scalar, plus the group's order.
fn unreduced(mut signature: Signature) -> Signature {
    let mut carry = 1;
    for (byte, order_less_one) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(order_less_one);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    signature
}

/// Keys and signatures, each with the verdict of ZIP 215.
fn cases() -> Vec<(Point, Signature, bool)> {
    let small = small_points();
    let tiny = small.iter().flat_map(|key| small.iter().map(|it| (*key, signature(*it, [0; 32]))));
    let mixed = (0..8).flat_map(|in_key| (0..8).map(move |it| with_torsion(in_key, it)));
    let no_point = std::array::from_fn(|at| if at == 0 { 2 } else { 0 });
    assert!(CompressedEdwardsY(no_point).decompress().is_none());
    let with_faults = |(key, good): (Point, Signature)| {
        let (mut altered, mut off_curve) = (good, good);
        altered[32] ^= 1;
        off_curve[..32].copy_from_slice(&no_point);
        let bad = [(key, altered), (key, off_curve), (key, unreduced(good)), (no_point, good)];
        bad.map(|(key, it)| (key, it, false)).into_iter().chain([(key, good, true)])
    };
    tiny.chain(mixed).flat_map(with_faults).collect()
}

/// One voter, and a light site for each of `keys`.
fn roster_of(voter: &SecretKeys, mut keys: Vec<Point>) -> Roster {
    keys.sort_unstable();
    keys.dedup();
    let guests = keys.into_iter().map(|signing| GuestKeys { signing, exchange: signing });
    let member = Member { keys: voter.public(), address: String::new(), region: String::new() };
    let guests = vec![GuestEdit::Admit(guests.collect(), Some(Limits::default()))];
    let listing =
        Listing { cluster: [0; 16], number: 0, faults: 0, members: vec![member].into(), guests };
    Roster::new(listing, None).unwrap()
}

#[test]
fn a_batch_accepts_exactly_what_single_checks_accept() {
    let (voter, cases) = (SecretKeys::from_seed(&[1; 32]), cases());
    let roster = roster_of(&voter, cases.iter().map(|it| it.0).collect());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut in_batch =
        |items: &[(NodeId, Digest, Signature)]| roster.are_signed(roster.owners(), items, &mut rng);
    let mut good = vec![(0, TOPIC, voter.sign(TOPIC))];
    for (key, signature, is_good) in cases {
        let item = (roster.guest_id(&key).unwrap(), TOPIC, signature);
        let alone = roster.is_signed(roster.owners(), item.0, TOPIC, &signature);
        let verdicts = [alone, in_batch(&[good[0], item]), in_batch(&[item, item])];
        assert_eq!(verdicts, [is_good; 3], "{signature:?} of {key:?}");
        good.extend(is_good.then_some(item));
    }
    assert_eq!(good.len(), 1 + 14 * 14 + 8 * 8);
    // The library adds up a large batch by another method than a small one.
    assert!(in_batch(&good));
    good[100].2[32] ^= 1;
    assert!(!in_batch(&good));
}
