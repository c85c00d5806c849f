//! The values that unfinished views have brought, so that the next view need not bring them again.
//!
//! Nothing proves them until a whole view matches its certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_kernel::Held;

use crate::NodeId;

/// Values that differ from the snapshot's, by cell.
pub(super) type Changes = BTreeMap<NodeId, Arc<Held>>;

#[derive(Default)]
pub(super) struct Remnants {
    pub values: Changes,
    is_spoilt: bool,
}

impl Remnants {
    pub fn add(&mut self, values: &Changes) {
        if !self.is_spoilt {
            self.values.extend(values.clone());
        }
    }

    /// A view that was built on them is false. No more are kept, or a liar could spoil every correct sponsor's view.
    pub fn spoil(&mut self) {
        *self = Self { values: Changes::new(), is_spoilt: true };
    }
}
