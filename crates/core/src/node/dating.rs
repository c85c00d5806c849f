//! Has the read path poll and scan for what the kernel holds back from clients (R17).

use super::Node;
use crate::Output;
use crate::read::Notices;

impl Node {
    pub(super) fn seek_dates(&mut self, notices: &mut Notices) {
        let (kernel, outputs) = (&mut self.base.kernel, &mut self.base.cx.outputs);
        if let Some((seq, dated)) = notices.confirmed.take() {
            kernel.confirm(seq, &dated);
        }
        // A later entry waits for the scan that is under way, or none might ever end.
        let asked = kernel.unconfirmed().map(|seq| notices.unconfirmed.unwrap_or(seq));
        if std::mem::replace(&mut notices.unconfirmed, asked) != asked {
            outputs.push_back(Output::Wake);
        }
        outputs.extend(kernel.take_rejoined().map(Output::Rejoined));
        if let Some(snapshot) = kernel.take_withheld() {
            outputs.push_back(Output::Advanced { snapshot, has_caught_up: true });
        }
        notices.awaits_date = kernel.awaits_date();
    }
}
