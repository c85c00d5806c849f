//! A voter on a thin link fetches its views from a sponsor. These sponsors send it the true view, in ways that harm it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use stillframe_core::message::Lifeline;
use stillframe_core::message::guest::{Errand, ToGuest};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, World, ms};

const THIN: NodeId = 1;

/// Stands between the thin voter and the next sponsor that it asks, and takes their messages about pieces.
struct Liar {
    world: World,
    id: NodeId,
    taken: Rc<RefCell<VecDeque<Lifeline>>>,
    is_passing_on: Rc<Cell<bool>>,
    /// The last sponsor that the voter asked.
    asked: Rc<Cell<Option<NodeId>>>,
}

impl Liar {
    fn among(members: usize, value_bytes: usize, updates_per_second: f64, link_bits: u64) -> Self {
        let mut world = World::new(Setup { disk_latency: ms(60), ..Setup::new(members) });
        let values = ValueKind::Random(value_bytes);
        let load = Load { updates_per_second, scans_per_second: 1.0, values, impatience: 0.0 };
        world.clients.loads.fill(load);
        world.set_link_rate(THIN as usize, Some(link_bits));
        world.start_all();
        world.run_for(ms(20_000)).unwrap();

        let (taken, is_passing_on, asked) = Default::default();
        let mut liar = Self { world, id: THIN, taken, is_passing_on, asked };
        let (taken, is_passing_on, asked, mut first) =
            (liar.taken.clone(), liar.is_passing_on.clone(), liar.asked.clone(), None);
        liar.world.filter(move |parcel, to| {
            let Message::Lifeline(message) = &parcel.message else { return Verdict::Pass };
            let is_taken = match &**message {
                Lifeline::Ask { ask, .. } if matches!(ask.errand, Errand::Poll { .. }) => {
                    asked.set(Some(to));
                    first.get_or_insert(to);
                    false
                }
                Lifeline::More { .. } => first == Some(to),
                other => first == Some(parcel.from) && unpack(other).is_some(),
            };
            if !is_taken || is_passing_on.get() {
                return Verdict::Pass;
            }
            taken.borrow_mut().push_back(Lifeline::clone(message));
            Verdict::Drop
        });
        liar.world.run_until(ms(30_000), |_| liar.asked.get().is_some()).unwrap();
        liar.id = liar.asked.get().expect("the voter asked no sponsor");
        liar
    }

    fn pass_on(&mut self, message: Lifeline) {
        let is_answer = matches!(message, Lifeline::Answer(_));
        let (from, to) = if is_answer { (self.id, THIN) } else { (THIN, self.id) };
        self.is_passing_on.set(true);
        self.world.send(from as usize, &[to], message.into());
        self.is_passing_on.set(false);
    }

    fn is_left(&self) -> bool {
        self.asked.get() != Some(self.id)
    }
}

/// The number and the content of a piece.
fn unpack(message: &Lifeline) -> Option<(u16, Vec<ToGuest>)> {
    let Lifeline::Answer(packed) = message else { return None };
    let mut plain = Vec::with_capacity(1 << 20);
    zstd_safe::decompress(&mut plain, packed).unwrap();
    let (number, content): (u16, Vec<ToGuest>) = borsh::from_slice(&plain).unwrap();
    matches!(content[..], [ToGuest::Slots { .. }]).then_some((number, content))
}

fn pack(number: u16, content: Vec<ToGuest>) -> Lifeline {
    let mut packed = Vec::with_capacity(1 << 20);
    zstd_safe::compress(&mut packed, &borsh::to_vec(&(number, content)).unwrap(), 1).unwrap();
    Lifeline::Answer(packed.into())
}

/// It exchanges its own first piece with the first helper's. Its pieces still make up the view, and the helper's differs.
#[test]
fn one_that_cuts_the_view_differently_has_no_helper_banned_and_is_left() {
    let mut liar = Liar::among(25, 12_000, 5.0, 3_000_000);
    let exchanged = |piece: u16| if piece & !4 == 0 { piece ^ 4 } else { piece };
    let (end, mut exchanges) = (liar.world.now() + ms(10_000), 0);
    while !liar.is_left() && liar.world.now() < end {
        liar.world.run_for(ms(5)).unwrap();
        for mut message in liar.taken.take() {
            if let Some((piece, content)) = unpack(&message) {
                exchanges += usize::from(piece == 0);
                message = pack(exchanged(piece), content);
            } else if let Lifeline::More { pieces, .. } = &mut message {
                pieces.iter_mut().for_each(|piece| *piece = exchanged(*piece));
            }
            liar.pass_on(message);
        }
    }
    let banned = liar.world.status(THIN as usize).unwrap().unread;
    assert!(banned.iter().all(|id| *id == liar.id), "it has banned {banned:?}");
    assert!(liar.is_left() && (1..=2).contains(&exchanges), "it was fooled {exchanges} times");
}

/// Each piece comes before the voter has lost patience with it, and the view would take a minute.
#[test]
fn one_that_doles_a_view_out_is_left_within_half_a_minute() {
    let mut liar = Liar::among(64, 4096, 1.0, 260_000);
    liar.world.clients.loads.fill(Load::default());
    let (began_at, mut withheld, mut doled) = (liar.world.now(), VecDeque::new(), 0);
    while !liar.is_left() {
        assert!(liar.world.now() < began_at + ms(32_000), "it waits on, after {doled} pieces");
        liar.world.run_for(ms(5)).unwrap();
        for message in liar.taken.take() {
            match message {
                Lifeline::Answer(_) => withheld.push_back(message),
                _ => liar.pass_on(message),
            }
        }
        if liar.world.now() > began_at + ms(1000) * doled
            && let Some(piece) = withheld.pop_front()
        {
            liar.pass_on(piece);
            doled += 1;
        }
    }
    assert!(doled > 0 && !withheld.is_empty(), "no view was doled out");
}

/// The voter keeps the values of a view that did not end. Here they are false, and no newer ones replace them.
#[test]
fn one_that_leaves_false_values_behind_spoils_only_one_further_view() {
    let mut liar = Liar::among(16, 2048, 1.0, 130_000);
    liar.world.clients.loads.fill(Load::default());
    let (end, mut forged) = (liar.world.now() + ms(30_000), 0);
    while !liar.is_left() && liar.world.now() < end {
        liar.world.run_for(ms(5)).unwrap();
        for message in liar.taken.take() {
            let Some((piece, mut content)) = unpack(&message) else {
                liar.pass_on(message);
                continue;
            };
            if let [ToGuest::Slots { slots, is_last: false, .. }] = &mut content[..] {
                slots.iter_mut().for_each(|it| it.value = Some(vec![b'x'; 2048].into()));
                forged += slots.len();
                liar.pass_on(pack(piece, content));
            }
        }
    }
    assert!(liar.is_left() && forged > 0, "it forged {forged} values");
    let scan = liar.world.scan(THIN as usize);
    assert!(liar.world.run_until(ms(5000), |it| it.clients.answer(scan).is_some()).unwrap());
}
