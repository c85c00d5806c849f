//! Updates that a salvage knows of but cannot give, since it has too few of their shards (H8).

use std::collections::{BTreeMap, BTreeSet};

use super::{Coded, Salvage};
use crate::crypto::Digest;
use crate::lattice::{View, is_annex, is_take_cell, slot_of};
use crate::log::StoredSeal;
use crate::members::Members;
use crate::roster::number_at;
use crate::{NodeId, Quorate, Roster};

/// The cells in which the batch of `stored` is newer than `view`.
fn newer(stored: &StoredSeal, view: &View, roster: &Roster) -> Vec<NodeId> {
    let places = stored.places.list_cells(roster.slots()).unwrap_or_default();
    let raised = places.into_iter().filter(|(cell, seq)| *seq > view.version(*cell).seq);
    raised.map(|(cell, _)| cell).filter(|cell| !is_take_cell(*cell)).collect()
}

fn root_of(stored: &StoredSeal) -> Option<Digest> {
    stored.seal.warrant.coding().map(|it| it.root)
}

impl Salvage {
    /// What [`Self::decoded`] gives, with the seals and shards of the batches that would add to it.
    pub fn decoded_with_fragments(&self, roster: &Roster) -> Self {
        let mut all = self.decoded(roster);
        let Some(coded) = self.needed().coded.pop() else { return all };
        let (contents, mut rosters) = (all.contents(roster), BTreeMap::new());
        let Coded { mut seals, mut shards } = Coded::clone(&coded);
        seals.retain(|it| !newer(it, contents.view(), roster).is_empty());
        seals.retain(|it| {
            let Some(coding) = it.seal.warrant.coding() else { return false };
            let number = number_at(coding.round);
            let its = rosters.entry(number).or_insert_with(|| roster.earlier(number));
            its.as_ref().is_some_and(|its| Quorate::check(its, &it.seal).is_some())
        });
        let roots = BTreeSet::from_iter(seals.iter().flat_map(root_of));
        shards.retain(|(_, shard)| shard.root().is_some_and(|root| roots.contains(&root)));
        if !seals.is_empty() {
            all.extend(&Coded { seals, shards }.into());
        }
        all
    }

    /// The slots whose newest update a decoded salvage holds only in fragments.
    pub fn lost(&self, roster: &Roster) -> Members {
        self.lost_where(roster, |_| true).into_iter().map(slot_of).collect()
    }

    /// H8: the slots that a restart from it marks. Their newest value is in fragments, or was lost in
    /// an earlier restart. A value from before that one may turn up, but need not be the newest.
    pub fn lost_values(&self, roster: &Roster) -> Members {
        let contents = self.contents(roster);
        let earlier = self.newest().into_iter().flat_map(|it| {
            roster.lost_by(number_at(it.round()), |slot| Some(contents.view().version(slot).seq))
        });
        let cells = self.lost_where(roster, |_| true);
        cells.into_iter().filter(|cell| !is_annex(*cell)).chain(earlier).collect()
    }

    fn lost_where(&self, roster: &Roster, has_root: impl Fn(Digest) -> bool) -> BTreeSet<NodeId> {
        let contents = self.contents(roster);
        let seals = self.coded.iter().flat_map(|it| &it.seals);
        let seals = seals.filter(|it| root_of(it).is_some_and(&has_root));
        seals.flat_map(|stored| newer(stored, contents.view(), roster)).collect()
    }

    /// The root of each seal, and of each shard with its index.
    fn fragments(&self) -> BTreeSet<(Digest, Option<u16>)> {
        let seals = self.coded.iter().flat_map(|it| &it.seals).flat_map(root_of);
        let shards = self.coded.iter().flat_map(|it| &it.shards);
        let shards = shards.flat_map(|(_, it)| Some((it.root()?, Some(it.index))));
        seals.map(|root| (root, None)).chain(shards).collect()
    }

    /// The slots in which `other` would add to a restart from this salvage: a later update, or a further
    /// fragment of one.
    pub fn lacks(&self, other: &Self, roster: &Roster) -> Members {
        let mut both = self.clone();
        both.extend(other);
        let both = both.decoded_with_fragments(roster);
        let news = &both.fragments() - &self.fragments();
        let roots = BTreeSet::from_iter(news.into_iter().map(|it| it.0));
        let lost = both.lost_where(roster, |root| roots.contains(&root));
        let (own, joined) = (self.contents(roster), both.contents(roster));
        let later = joined.view().entries().filter(|it| own.view().is_raised_by(it));
        later.map(|it| it.slot).chain(lost).map(slot_of).collect()
    }
}
