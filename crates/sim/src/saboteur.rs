//! Makes every cutter that the timetable relies on hostile, whoever it is.

use std::cell::Cell;
use std::rc::Rc;

use fastrand::Rng;
use stillframe_core::grid::Grid;
use stillframe_core::{Message, Order};

use crate::{Verdict, World};

impl World {
    /// From now on, the cuts of the first f+1 members of each round's order reach f other voters at
    /// most, which is too few for a seal and enough to split the rest. Returns the count of those withheld.
    pub(crate) fn sabotage_cutters(&mut self, seed: u64) -> Rc<Cell<u64>> {
        let (roster, tuning) = (self.roster.clone(), self.setup.tuning.clone());
        let (grid, faults) = (Grid::new(&roster, &tuning), roster.faults());
        let withheld = Rc::<Cell<u64>>::default();
        let count = withheld.clone();
        self.filter(move |parcel, to| {
            let Message::Cut(proposal) = &parcel.message else { return Verdict::Pass };
            let order = Order::new(&roster, &grid, &tuning, proposal.cut.round);
            let mut hearers = order.members().to_vec();
            Rng::with_seed(seed ^ proposal.cut.round ^ u64::from(parcel.from))
                .shuffle(&mut hearers);
            if !order.members()[..=faults].contains(&parcel.from) || hearers[..faults].contains(&to)
            {
                return Verdict::Pass;
            }
            count.set(count.get() + 1);
            Verdict::Drop
        });
        withheld
    }
}
