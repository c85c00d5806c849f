//! When a job fetches what it lacks, and from whom.

use std::time::Duration;

use super::jobs::{Job, Lack, Work};
use crate::message::{Body, Wanted};
use crate::node::doubled;
use crate::{Message, Node, NodeId};

const FETCH_AGAIN_AFTER_MAX: Duration = Duration::from_secs(2);

impl Node {
    /// Asks first near each entry's owner, then whoever passed the job on, then its author.
    pub(super) fn fetch_for(&mut self, job: &mut Job) {
        let grace = self.fetch_grace();
        let wave = match &job.work {
            Work::Call { call, .. } => match &call.call.body {
                Body::Vouch { batch, wave, .. } => {
                    Some((batch.id, *wave && self.is_followed(&call.call)))
                }
                _ => None,
            },
            Work::Refusal(_) => None,
        };
        let due_at = match (&job.lack, job.fetches) {
            (Lack::Time | Lack::Hope, _) => return,
            _ if job.supplier.is_some() => self.cx.now,
            (_, 0) if job.is_urgent => self.cx.now,
            (Lack::Batch(_), 0) if wave.is_some() => self.cx.now,
            // A side batch holds entries that the grid did not bring.
            (_, 0) if wave.is_some_and(|(_, is_wave)| !is_wave) => self.cx.now,
            // While bundles still come, the rest of the wave is probably behind them.
            (_, 0) => (job.started_at.max(self.jobs.fed_at) + grace)
                .min(job.started_at + self.wave_patience() / 2),
            (_, fetches) => job.fetched_at + doubled(grace, fetches / 3, FETCH_AGAIN_AFTER_MAX),
        };
        // A node that lags is fetching whole views, and more would only clog its link.
        let behind_since = self.catch_up.behind_since();
        let lags = self.sources.is_skipping()
            || behind_since.is_some_and(|since| self.cx.now > since + self.patience() / 2);
        let is_needed =
            !lags || self.cx.now > job.started_at + self.patience() && !self.is_overtaken(job);
        if !is_needed || !self.cx.is_due(due_at) {
            return;
        }
        let supplier = job.supplier.take();
        // A lead that calls many voters directly cannot supply them all.
        let is_direct = job.via == job.author && job.author == self.lead();
        let near = if is_direct { self.heads.head(self.cx.row()) } else { job.via };
        let is_near = job.fetches.is_multiple_of(2)
            && near != self.cx.me
            && self.peers.is_usable(near, self.cx.now);
        let holder = supplier.unwrap_or(if is_near { near } else { job.author });
        match (&job.lack, wave) {
            (Lack::Entries(wanted), Some((_, true))) if job.fetches == 0 => {
                self.fetch_near_owners(wanted, near)
            }
            (Lack::Entries(wanted), _) => {
                // Without digests, a peer can find only entries that its pool still holds.
                if let Some((id, _)) =
                    wave.filter(|_| job.fetches > 1 && wanted[0].digest.is_none())
                {
                    self.cx.send(holder, Message::WantBatch(id));
                }
                self.cx.send(holder, Message::WantEntries(wanted.clone()));
            }
            (Lack::Batch(id), _) => self.cx.send(holder, Message::WantBatch(*id)),
            _ => {}
        }
        job.fetches += u32::from(supplier.is_none());
        job.fetched_at = self.cx.now;
    }

    fn fetch_near_owners(&mut self, wanted: &[Wanted], head: NodeId) {
        let mut by_group = std::collections::BTreeMap::<_, Vec<Wanted>>::new();
        for wanted in wanted {
            by_group.entry(self.relay.locate(&self.cx, wanted.slot)).or_default().push(*wanted);
        }
        // No third of the members can keep back so much: the fault lies with this node's own link.
        if wanted.len() > 2 * self.cx.roster.faults() + 2 {
            return;
        }
        // The head is near, and can spare a little.
        if wanted.len() <= 2 * self.cx.grid.rows()[self.cx.row()].len() && head != self.cx.me {
            self.cx.send(head, Message::WantEntries(wanted.to_vec()));
        }
        for wanted in by_group.into_values() {
            let slots: Vec<_> = wanted.iter().map(|wanted| wanted.slot).collect();
            if let Some(source) = self.blame_source_of(&slots) {
                self.cx.send(source, Message::WantEntries(wanted));
            }
        }
    }
}
