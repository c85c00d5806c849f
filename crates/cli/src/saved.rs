//! A saved salvage or scan, as a restart after a disaster reads it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64_simd::STANDARD as BASE64;
use stillframe_client::{Proof, View};
use stillframe_core::crypto::encode;
use stillframe_core::lattice::{Certificate, Equivocation};
use stillframe_core::{NodeId, Roster, Salvage, Snapshot};

use crate::verify::{certificate_of, contents, decode, earlier_for, read};

pub struct Saved {
    view: View,
    /// The view that the file lists.
    pub snapshot: Arc<Snapshot>,
    /// That, and all that its proof has beyond it.
    pub salvage: Salvage,
    /// Its proofs of equivocation against keys that are still listed, by slot.
    pub evidence: BTreeMap<NodeId, Equivocation>,
}

impl Saved {
    /// Verifies all of it, under `roster` or those before it.
    pub fn read(path: &Path, roster: &Roster) -> Result<Self> {
        Self::check(read(path)?, roster)
            .with_context(|| format!("{} is NOT verified", path.display()))
    }

    pub fn check(view: View, roster: &Roster) -> Result<Self> {
        ensure!(view.chosen.is_none(), "it has only chosen slots, and a restart needs them all");
        let proof = view.proof.as_ref();
        // A restart's view has the operator's signature instead, and an empty one needs none.
        let unsigned = proof.and_then(|proof| decode::<Certificate>(&proof.certificate));
        let certificate = match unsigned.filter(|it| it.votes.signers.is_empty()) {
            Some(certificate) => certificate,
            None => certificate_of(&view, earlier_for(&view, roster).as_ref().unwrap_or(roster))?,
        };
        let (versions, values) = contents(&view, view.slots.len())?;
        let values = stillframe_core::lattice::Values::of(&versions, values);
        let snapshot = Arc::new(Snapshot { certificate, view: versions, values, part: None });
        let beyond = proof.and_then(|proof| proof.beyond.as_ref());
        let salvage = (beyond.map(|text| BASE64.decode_to_vec(text)).transpose().ok())
            .and_then(|beyond| Salvage::decode(roster, snapshot.clone(), beyond.as_deref()))
            .context("part of it is damaged or forged, or is of a roster that this file lacks")?;
        ensure!(!salvage.needed().is_empty(), "it is the empty view, which no quorum has signed");
        let proofs = proof
            .iter()
            .flat_map(|it| &it.equivocations)
            .filter_map(|it| decode::<Equivocation>(it));
        let evidence =
            proofs.filter(|it| it.is_valid(roster)).map(|it| (it.0.entry.slot, it)).collect();
        Ok(Self { view, snapshot, salvage, evidence })
    }

    /// The file as JSON, with `more` added to it, and `evidence` in place of its own.
    pub fn text_with(&self, more: &Salvage, evidence: &BTreeMap<NodeId, Equivocation>) -> String {
        let mut salvage = self.salvage.clone();
        salvage.extend(more);
        let beyond = salvage.encode_beyond(&self.snapshot).map(|it| BASE64.encode_to_string(it));
        let equivocations =
            evidence.values().map(|it| BASE64.encode_to_string(encode(it))).collect();
        let mut view = self.view.clone();
        view.proof = view.proof.map(|proof| Proof { beyond, equivocations, ..proof });
        view.slots.iter_mut().for_each(|it| it.equivocated = evidence.contains_key(&it.slot));
        serde_json::to_string(&view).expect("a view can be encoded")
    }
}
