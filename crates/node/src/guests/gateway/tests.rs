//! A lone voter's gateway, and guests that the tests play.

mod rations;
mod sockets;

use std::sync::Arc;
use std::time::Duration;

use stillframe_config::Config;
use stillframe_core::handover::Note;
use stillframe_core::message::guest::{Ask, Errand, ToGateway};
use stillframe_core::roster::{Edit, GuestEdit, Limits, Listing};
use stillframe_core::{Machine, Output, Roster, Site, Time};

use crate::testing::{configs, keys};

/// The seeds of keys. The light site's is its slot too.
const LIGHT: usize = 1;
const OBSERVERS: std::ops::Range<usize> = 10..30;
const OPERATOR: usize = 98;
const STRANGER: usize = 99;

fn admit(seeds: impl Iterator<Item = usize>, limits: Option<Limits>) -> GuestEdit {
    GuestEdit::Admit(seeds.map(|seed| (&keys(seed).public()).into()).collect(), limits)
}

struct Voter {
    config: Config,
    site: Site,
    now: Time,
}

impl Voter {
    /// It has saved a value of 64 KiB.
    fn new() -> Self {
        let config = configs(&[([127, 0, 0, 1], 1).into()]).remove(0);
        let guests = vec![admit(LIGHT..=LIGHT, Some(Limits::default())), admit(OBSERVERS, None)];
        let listing = Listing { guests, ..config.roster.listing().clone() };
        let roster = Arc::new(Roster::new(listing, Some(keys(OPERATOR).public().signing)).unwrap());
        let (tuning, now) = (config.tuning.clone(), Time::ZERO);
        let records = vec![stillframe_core::Node::first_record()];
        let site = Site::new(roster.clone(), 0, keys(0), tuning, records, [1; 32], now);
        let mut voter = Self { config: Config { roster, ..config }, site, now };
        voter.site.handle_update(now, 1, vec![7; 64 << 10].into());
        voter.settle();
        assert!(voter.site.status(voter.now).snapshot.view.seq(0) > 0);
        voter
    }

    fn change(&mut self, edit: GuestEdit) {
        let signed = self.site.roster().propose(vec![Edit::Guests(edit)]).sign(&keys(OPERATOR));
        let number = signed.change.number;
        self.site.handle_message(self.now, 0, Note::Next(signed).into());
        self.settle();
        assert_eq!(self.site.roster().number(), number);
    }

    fn settle(&mut self) {
        self.run(1000);
    }

    fn run(&mut self, hundredths: usize) {
        for _ in 0..hundredths {
            self.now += Duration::from_millis(10);
            self.site.advance(self.now);
            while let Some(output) = self.site.poll_output() {
                match output {
                    Output::Send { message, .. } => self.site.handle_message(self.now, 0, message),
                    Output::Write(write) => self.site.handle_synced(self.now, write.number),
                    _ => {}
                }
            }
        }
    }
}

/// An ask for all slots, under the first roster.
fn ask(number: u32, errand: Errand) -> ToGateway {
    let (slots, held, marked) = Default::default();
    ToGateway::Ask(Ask { number, roster: 0, errand, slots, held, marked }.into())
}

fn watch(number: u32) -> ToGateway {
    ask(number, Errand::Watch(Default::default()))
}
