//! A voter on a thin link is fed by another voter. These feed it in ways that harm it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use stillframe_core::crypto::Digest;
use stillframe_core::lattice::{Entry, Equivocation, SignedEntry};
use stillframe_core::message::feed::{CellBody, Down, Up};
use stillframe_core::message::{Frame, Tunnel};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::stalls::links::{frame, is_piece};
use stillframe_sim::{Setup, Verdict, World, ms};

const THIN: NodeId = 1;

/// Stands between the thin voter and its upstream, and takes the stream from the next piece on.
struct Liar {
    world: World,
    id: NodeId,
    taken: Rc<RefCell<VecDeque<Tunnel>>>,
    is_passing_on: Rc<Cell<bool>>,
    /// The voter has subscribed to another.
    is_left: Rc<Cell<bool>>,
}

impl Liar {
    fn among(members: usize, value_bytes: usize, link_bits: u64) -> Self {
        let mut world = World::new(Setup { disk_latency: ms(60), ..Setup::new(members) });
        let values = ValueKind::Random(value_bytes);
        let load = Load { updates_per_second: 1.0, scans_per_second: 1.0, values, impatience: 0.0 };
        world.clients.loads.fill(load);
        world.set_link_rate(THIN as usize, Some(link_bits));
        world.start_all();
        world.run_for(ms(20_000)).unwrap();

        let (taken, is_passing_on, is_left) = Default::default();
        let mut liar = Self { world, id: THIN, taken, is_passing_on, is_left };
        let (taken, is_passing_on, is_left) =
            (liar.taken.clone(), liar.is_passing_on.clone(), liar.is_left.clone());
        let id = Rc::new(Cell::new(None));
        let (first, mut delivered) = (id.clone(), None);
        liar.world.filter(move |parcel, to| {
            // One that has yet to deliver a view may only be racing the upstream.
            if let Some(Frame::Down(_, Down::Certified(..))) = frame(&parcel.message) {
                delivered = Some(parcel.from);
            }
            let is_next = is_piece(&parcel.message) && delivered == Some(parcel.from);
            first.set(first.get().or(is_next.then_some(parcel.from)));
            let (Some(liar), Message::Tunnel(tunnel)) = (first.get(), &parcel.message) else {
                return Verdict::Pass;
            };
            match &tunnel.frame {
                Frame::Up(_, Up::Subscribe { .. }) if to != liar => is_left.set(true),
                Frame::Down(Some(_), _) if parcel.from == liar && !is_passing_on.get() => {
                    taken.borrow_mut().push_back(Tunnel::clone(tunnel));
                    return Verdict::Drop;
                }
                _ => {}
            }
            Verdict::Pass
        });
        liar.world.run_until(ms(30_000), |_| id.get().is_some()).unwrap();
        liar.id = id.get().expect("the voter was sent no view");
        liar.world.clients.loads.fill(Load::default());
        liar
    }

    fn pass_on(&mut self, message: Tunnel) {
        self.is_passing_on.set(true);
        self.world.send(self.id as usize, &[THIN], message.into());
        self.is_passing_on.set(false);
    }
}

/// Each piece comes before the voter has lost patience with it, and the view would take a minute.
#[test]
fn one_that_doles_a_view_out_is_left_within_half_a_minute() {
    let mut liar = Liar::among(64, 4096, 260_000);
    let (began_at, mut withheld, mut doled) = (liar.world.now(), VecDeque::new(), 0);
    let mut last = None;
    while !liar.is_left.get() {
        assert!(liar.world.now() < began_at + ms(32_000), "it waits on, after {doled} pieces");
        liar.world.run_for(ms(5)).unwrap();
        for Tunnel { id, frame } in liar.taken.take() {
            if let Frame::Down(Some(number), Down::Cells { cells, .. }) = frame {
                last.get_or_insert((id, number));
                withheld.extend(cells);
            }
        }
        if liar.world.now() > began_at + ms(1000) * doled
            && let Some((id, first)) = last
        {
            let cells = Vec::from_iter(withheld.pop_front());
            let frame = Frame::Down(Some(first + doled), Down::Cells { cells, receipt: None });
            liar.pass_on(Tunnel { id, frame });
            doled += 1;
        }
    }
    assert!(doled > 0 && !withheld.is_empty(), "no view was doled out");
}

/// It sends false values and never ends the view. No newer ones replace them.
#[test]
fn one_that_leaves_false_values_behind_spoils_no_further_view() {
    let mut liar = Liar::among(16, 2048, 130_000);
    let (end, mut forged) = (liar.world.now() + ms(30_000), 0);
    while !liar.is_left.get() && liar.world.now() < end {
        liar.world.run_for(ms(5)).unwrap();
        for mut message in liar.taken.take() {
            match &mut message.frame {
                Frame::Down(_, Down::Cells { cells, receipt }) => {
                    cells
                        .iter_mut()
                        .for_each(|it| it.body = CellBody::Whole(vec![b'x'; 2048].into()));
                    (forged, *receipt) = (forged + cells.len(), None);
                }
                Frame::Down(_, it @ Down::Certified(..)) => *it = Down::Marks(Vec::new()),
                _ => {}
            }
            liar.pass_on(message);
        }
    }
    assert!(liar.is_left.get() && forged > 0, "it forged {forged} values");
    let scan = liar.world.scan(THIN as usize);
    assert!(liar.world.run_until(ms(5000), |it| it.clients.answer(scan).is_some()).unwrap());
}

#[test]
fn one_that_shows_a_false_proof_is_left_at_once() {
    let mut liar = Liar::among(16, 2048, 130_000);
    let [first, second] = [1, 2].map(|byte| SignedEntry {
        entry: Entry { slot: 0, seq: 4, digest: Digest([byte; 32]) },
        signature: [byte; 64],
    });
    let id = liar.taken.borrow()[0].id;
    let frame = Frame::Down(None, Down::Marks(vec![Equivocation(first, second)]));
    liar.world.transport.log = Some(Vec::new());
    liar.pass_on(Tunnel { id, frame });
    let closing = Message::from(Tunnel { id, frame: Frame::Close });
    let is_closed = |it: &World| it.transport.log.iter().flatten().any(|it| it.message == closing);
    // All else that it sends is true.
    for _ in 0..400 {
        liar.taken.take().into_iter().for_each(|it| liar.pass_on(it));
        liar.world.run_for(ms(5)).unwrap();
    }
    assert!(is_closed(&liar.world));
}
