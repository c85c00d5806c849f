//! Checks signatures against a roster's keys.

use std::sync::OnceLock;

use blst::{BLST_ERROR, MultiPoint, min_sig as bls};
use rand_chacha::rand_core::CryptoRng;

use super::keys::SIGNATURE_SUITE;
use super::{Digest, KeyFault, MultiSignature, PublicKeys, Signature};
use crate::members::Members;
use crate::roster::Role;
use crate::{NodeId, Roster};

pub(crate) enum Verifier {
    Real {
        signing: Vec<ed25519_zebra::VerificationKey>,
        voting: Vec<bls::PublicKey>,
        /// The sum of the voters' keys, once it has been needed.
        all: OnceLock<Box<bls::AggregatePublicKey>>,
    },
    #[cfg(feature = "stand-in")]
    StandIn,
}

impl Verifier {
    /// Keys that `known` has in the same slots are not parsed again.
    pub(crate) fn new<'a>(
        keys: impl Iterator<Item = &'a PublicKeys>,
        known: Option<&Roster>,
    ) -> Result<Self, (NodeId, KeyFault)> {
        let parsed = (0..).zip(keys).map(|(id, keys)| {
            match known.filter(|known| known.keys(id) == Some(keys)).map(|known| &known.verifier) {
                Some(Self::Real { signing, voting, .. }) => {
                    Ok((signing[usize::from(id)], voting[usize::from(id)]))
                }
                _ => keys.parse().map_err(|fault| (id, fault)),
            }
        });
        let (signing, voting) = parsed.collect::<Result<_, _>>()?;
        Ok(Self::Real { signing, voting, all: OnceLock::new() })
    }
}

impl Roster {
    /// Whether `signer` is one of `among` and signed `topic`.
    pub fn is_signed<R>(
        &self,
        among: Role<R>,
        signer: NodeId,
        topic: Digest,
        signature: &Signature,
    ) -> bool {
        among.contains(signer)
            && match &self.verifier {
                Verifier::Real { signing, .. } => {
                    signing[usize::from(signer)].verify(&(*signature).into(), &topic.0).is_ok()
                }
                #[cfg(feature = "stand-in")]
                Verifier::StandIn => {
                    super::Work::count(|work| work.signatures += 1);
                    *signature == super::stand_in::sign([signer], topic)
                }
            }
    }

    /// [`Roster::is_signed`] for many signatures at once, which is cheaper and always agrees.
    pub fn are_signed<R>(
        &self,
        among: Role<R>,
        items: &[(NodeId, Digest, Signature)],
        rng: impl CryptoRng,
    ) -> bool {
        match &self.verifier {
            Verifier::Real { signing, .. } if items.len() > 1 => {
                let mut batch = ed25519_zebra::batch::Verifier::new();
                for (signer, topic, signature) in items {
                    if !among.contains(*signer) {
                        return false;
                    }
                    let key = signing[usize::from(*signer)].into();
                    batch.queue((key, (*signature).into(), &topic.0));
                }
                batch.verify(rng).is_ok()
            }
            _ => {
                items.iter().all(|(signer, topic, sig)| self.is_signed(among, *signer, *topic, sig))
            }
        }
    }

    /// Whether at least `needed` voters, and all who are said to have, signed `topic`.
    pub fn is_multi_signed(&self, topic: Digest, multi: &MultiSignature, needed: usize) -> bool {
        let MultiSignature { signers, sum } = multi;
        if signers.len() < needed.max(1) || !self.voters().contains_all(signers) {
            return false;
        }
        match &self.verifier {
            Verifier::Real { voting, all, .. } => {
                let add = |ids: &[NodeId]| {
                    ids.iter().map(|id| voting[usize::from(*id)]).collect::<Vec<_>>().add()
                };
                // Most voters sign most things, so the absent are fewer to add up.
                let (present, absent): (Vec<_>, Vec<_>) =
                    self.voters().iter().partition(|id| signers.contains(*id));
                let key = if absent.len() < present.len() {
                    let mut key =
                        **all.get_or_init(|| Box::new(add(&[&present[..], &absent].concat())));
                    if !absent.is_empty() {
                        key.sub_aggregate(&add(&absent));
                    }
                    key
                } else {
                    add(&present)
                };
                let key = key.to_public_key();
                // blst checks the signature's subgroup only on request. The keys' was checked
                // with their proofs.
                bls::Signature::deserialize(sum).is_ok_and(|sum| {
                    sum.verify(true, &topic.0, SIGNATURE_SUITE, &[], &key, false)
                        == BLST_ERROR::BLST_SUCCESS
                })
            }
            #[cfg(feature = "stand-in")]
            Verifier::StandIn => {
                super::Work::count(|work| work.pairings += 1);
                *sum == super::stand_in::sign(signers.iter(), topic)
            }
        }
    }

    /// Adds up `parts` without checking them. A part that is malformed, or shares a signer with
    /// an earlier one, is left out.
    pub fn add_up<'a>(&self, parts: impl Iterator<Item = &'a MultiSignature>) -> MultiSignature {
        let mut signers = Members::default();
        let mut take = |part: &MultiSignature| {
            let is_new = part.signers.is_disjoint(&signers);
            if is_new {
                signers.extend(part.signers.iter());
            }
            is_new
        };
        let sum = match &self.verifier {
            Verifier::Real { .. } => {
                let point = |part: &MultiSignature| {
                    bls::Signature::deserialize(&part.sum).ok().filter(|_| take(part))
                };
                let points: Vec<_> = parts.filter_map(point).collect();
                if points.is_empty() {
                    return MultiSignature::none();
                }
                points.add().to_signature().serialize()
            }
            #[cfg(feature = "stand-in")]
            Verifier::StandIn => {
                super::stand_in::add(parts.filter(|part| take(part)).map(|part| &part.sum))
            }
        };
        MultiSignature { signers, sum }
    }
}
