//! Remembers the views last sent, so that a scan can list only the slots that changed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use stillframe_core::NodeId;
use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Seq, Version};
use stillframe_core::members::Members;

use crate::chosen::Chosen;
use crate::shown::{Row, Shown};

/// Costs 16 bytes a slot for each view.
const VIEWS_MAX: usize = 64;

/// The views last sent, each with the slots that were chosen.
#[derive(Default)]
pub(crate) struct SentViews(Mutex<VecDeque<(Chosen, Held)>>);

/// What a client that holds one view has.
#[derive(Clone)]
pub(crate) struct Held {
    pub id: Digest,
    /// One for each slot that was listed.
    versions: Arc<[(Seq, [u8; 8])]>,
    /// The slots that any answer with that view has marked.
    marked: Members,
}

impl Held {
    pub fn of(shown: &Shown) -> Self {
        let versions = shown.numbers().map(|slot| version(shown, slot)).collect();
        Self { id: shown.id(), versions, marked: shown.marked() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.versions)
    }

    /// Whether `shown` can be sent as changes to this view, which it cannot once slots were added.
    pub fn fits(&self, shown: &Shown) -> bool {
        self.versions.len()
            == shown.chosen().as_ref().map_or(shown.snapshot.view.slots(), |it| it.len())
    }

    /// The rows of `shown` that a client lacks, if it holds the view `held`, which must fit.
    pub fn changes<'a>(held: Option<&Self>, shown: &'a Shown) -> impl Iterator<Item = Row<'a>> {
        Self::changes_from(0, held, shown)
    }

    /// The same, without the slots below `first`.
    pub fn changes_from<'a>(
        first: NodeId,
        held: Option<&Self>,
        shown: &'a Shown,
    ) -> impl Iterator<Item = Row<'a>> {
        // A view's id does not fix its marks, so a slot that has one, or may have had, is sent again.
        let mut marked = shown.marked();
        held.inspect(|it| marked.extend(it.marked.iter()));
        let has_all = marked.is_empty() && held.is_some_and(|it| it.id == shown.id());
        let numbers = shown.numbers().take_while(move |_| !has_all).enumerate();
        let is_new = move |&(place, slot): &(usize, NodeId)| {
            held.is_none_or(|it| it.versions[place] != version(shown, slot))
                || marked.contains(slot)
        };
        numbers.skip_while(move |(_, slot)| *slot < first).filter(is_new).map(|it| shown.slot(it.1))
    }
}

/// A slot and seq fix a value (P3), except at a node that has served from a restored backup and then
/// rejoined. The start of the digest tells those values apart.
fn version(shown: &Shown, slot: NodeId) -> (Seq, [u8; 8]) {
    let Version { seq, digest } = shown.snapshot.view.version(slot);
    (seq, *digest.0.first_chunk().expect("a digest is longer"))
}

impl SentViews {
    fn views(&self) -> MutexGuard<'_, VecDeque<(Chosen, Held)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Remembers `shown`, and returns the view `held`, if it is known.
    pub fn exchange(&self, shown: &Shown, held: Option<Digest>) -> Option<Held> {
        let is_held =
            |(chosen, it): &&(Chosen, Held)| Some(it.id) == held && chosen == shown.chosen();
        let held = self.views().iter().find(is_held).map(|(_, held)| held.clone());
        self.remember(shown);
        held.filter(|held| held.fits(shown))
    }

    /// Returns what a client has that is sent `shown`.
    pub fn remember(&self, shown: &Shown) -> Held {
        let mut views = self.views();
        let is_known =
            |(chosen, it): &(Chosen, Held)| it.id == shown.id() && chosen == shown.chosen();
        let known = views.iter().position(is_known).and_then(|at| views.remove(at));
        let mut sent = known.map_or_else(|| Held::of(shown), |(_, sent)| sent);
        let own = Held { marked: shown.marked(), ..sent.clone() };
        sent.marked.extend(own.marked.iter());
        views.push_front((shown.chosen().clone(), sent));
        views.truncate(VIEWS_MAX);
        own
    }
}
