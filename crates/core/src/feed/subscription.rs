//! Which view and which certificate one subscriber gets next.

use std::collections::VecDeque;
use std::sync::Arc;

use super::difference::hash_of;
use super::tray::Offer;
use crate::Snapshot;
use crate::crypto::Digest;
use crate::lattice::{Certificate, Height};
use crate::message::feed::{UNCERTIFIED_MAX, VIEWS_KEPT};

#[derive(Default)]
pub(super) struct Subscription {
    /// Or else it is for the main slots.
    pub is_whole: bool,
    /// The last view that it was sent. The next is sent as its difference from that.
    last: Option<Arc<Snapshot>>,
    /// The hashes of the last few, newest first.
    sent: VecDeque<Digest>,
    /// That of the last certificate that it was sent.
    certified: Option<Height>,
    /// How many drafts it has had since, and the height of the snapshot that they were to follow.
    drafts: (usize, Height),
}

impl Subscription {
    /// `base` may be one of the `earlier` views, which are of the last roster.
    pub fn from_base(
        offer: &Offer,
        earlier: &VecDeque<Arc<Snapshot>>,
        base: Option<Digest>,
        is_whole: bool,
    ) -> Self {
        let views = offer.recent.iter().chain(&offer.draft).chain(earlier);
        let mut views = views.filter(|it| !is_whole || it.part.is_none());
        let last = views.find(|it| Some(hash_of(it)) == base);
        let sent = last.map(|it| hash_of(it)).into_iter().collect();
        Self { is_whole, last: last.cloned(), sent, ..Self::default() }
    }

    pub fn last(&self) -> Option<&Snapshot> {
        self.last.as_deref()
    }

    /// Whether over two rounds have ended since its last certificate.
    pub fn is_behind(&self, offer: &Offer) -> bool {
        self.certified
            .zip(offer.recent.front())
            .is_some_and(|(own, newest)| own.round + 2 < newest.round())
    }

    /// The highest new certificate for a view that it holds. That takes no room on the link.
    pub fn next_certificate(&mut self, offer: &Offer) -> Option<Certificate> {
        let mut higher = offer.recent.iter().take_while(|it| Some(it.height()) > self.certified);
        let snapshot = higher.find(|it| self.sent.contains(&hash_of(it)))?;
        self.certified = Some(snapshot.height());
        self.drafts.0 *= usize::from(snapshot.height() <= self.drafts.1);
        Some(snapshot.certificate.clone())
    }

    /// The newest view that there is. But once a round has ended with another view than its draft, that
    /// comes first, or a slow subscriber might get only drafts that are never certified.
    pub fn next_view(&self, offer: &Offer, takes_drafts: bool) -> Option<Arc<Snapshot>> {
        let (snapshot, (drafts, after)) = (offer.recent.front()?, self.drafts);
        let is_in_round = drafts > 0 && after == snapshot.height();
        let may_draft = takes_drafts
            && self.certified.is_some()
            && (drafts == 0 || is_in_round && drafts + 1 < UNCERTIFIED_MAX);
        let view = match &offer.draft {
            Some(draft) if may_draft => draft,
            _ if !is_in_round && Some(snapshot.height()) > self.certified => snapshot,
            _ => return None,
        };
        (!self.sent.contains(&hash_of(view))).then(|| view.clone())
    }

    /// `view` is from [`Subscription::next_view`].
    pub fn note_sent(&mut self, offer: &Offer, view: Arc<Snapshot>) {
        if let Some(snapshot) = offer.recent.front().filter(|it| !Arc::ptr_eq(it, &view)) {
            self.drafts = (self.drafts.0 + 1, snapshot.height());
        }
        self.sent.truncate(VIEWS_KEPT - 1);
        self.sent.push_front(hash_of(&view));
        self.last = Some(view);
    }
}
