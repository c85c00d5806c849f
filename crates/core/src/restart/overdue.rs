//! Has the read path confirm an acknowledgment that may rest on a vote which a restored disk forgot (R17).

use std::collections::VecDeque;
use std::time::Duration;

use crate::base::Base;
use crate::lattice::Seq;
use crate::read::Notices;
use crate::{Output, Time};

/// An entry that is certified sooner has no vote from a member that has since been restored and become ready.
/// It is the clients' default timeout, so the scan makes no update miss that.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// A member is ready this long after R11 ends. The difference allows for the rates of clocks.
pub(super) const READY_AFTER: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Overdue {
    /// The entries that are not overdue yet, each with a time before it was signed.
    young: VecDeque<(Seq, Time)>,
    /// The last entry signed, and the time, at the last call.
    seen: (Seq, Time),
}

impl Overdue {
    /// Call this in every turn, before a certificate is adopted.
    pub fn advance(&mut self, base: &mut Base, notices: &mut Notices) {
        let (kernel, now) = (&mut base.kernel, base.cx.now);
        let (seq, at) = std::mem::replace(&mut self.seen, (kernel.signed_seq(), now));
        self.young.extend((self.seen.0 > seq).then_some((self.seen.0, at)));
        while let Some((seq, _)) = self.young.pop_front_if(|(_, at)| now > *at + OVERDUE_AFTER) {
            kernel.note_overdue(seq);
        }
        if let Some((seq, fresh)) = notices.confirmed.take() {
            kernel.confirm(seq, &fresh);
        }
        // A later entry waits for the scan that is under way, or none might ever end.
        let asked = kernel.unconfirmed().map(|seq| notices.unconfirmed.unwrap_or(seq));
        if std::mem::replace(&mut notices.unconfirmed, asked) != asked {
            base.cx.outputs.push_back(Output::Wake);
        }
    }
}
