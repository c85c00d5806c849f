//! Looks up host names without blocking the driver, and remembers the answers, also across a
//! restart, so that members find each other while DNS is down.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::{fs, io};

use stillframe_config::replace_text;

/// Each lookup has a thread while it lasts, so that a name that hangs delays no other.
const LOOKUPS_MAX: usize = 64;

type Answer = (String, io::Result<Vec<IpAddr>>);

#[derive(Default)]
struct Name {
    /// The last answer that had any.
    answer: Vec<IpAddr>,
    /// The address that last worked, or else the first that was known. No answer erases it.
    worked: Option<IpAddr>,
    /// Both, the likeliest first.
    ips: Vec<IpAddr>,
    is_asked: bool,
}

impl Name {
    fn saved(ips: Vec<IpAddr>) -> Self {
        Self { worked: ips.first().copied(), ips, ..Self::default() }
    }

    /// A new answer that lacks the address that worked most likely tells of a move.
    fn take_answer(&mut self, answer: Vec<IpAddr>) {
        let worked = *self.worked.get_or_insert(answer[0]);
        let is_likeliest =
            answer.contains(&worked) || (answer == self.answer && self.ips[0] == worked);
        self.ips = answer.iter().copied().filter(|ip| *ip != worked).collect();
        self.ips.insert(if is_likeliest { 0 } else { self.ips.len() }, worked);
        self.answer = answer;
    }
}

/// By host name, with the one that worked first.
pub fn saved_addresses(file: &Path) -> BTreeMap<String, Vec<IpAddr>> {
    let text = fs::read_to_string(file).unwrap_or_default();
    let saved = text.lines().filter_map(|line| {
        let mut words = line.split(' ');
        Some((words.next()?.into(), words.filter_map(|ip| ip.parse().ok()).collect()))
    });
    saved.collect()
}

pub struct Resolver {
    names: BTreeMap<String, Name>,
    waiting: VecDeque<String>,
    running: usize,
    sender: Sender<Answer>,
    answers: Receiver<Answer>,
    waker: Waker,
    /// Has a line for each name: the name, the address that worked, and any others.
    file: PathBuf,
    /// What the file said of the names that have yet to be asked for.
    saved: BTreeMap<String, Vec<IpAddr>>,
    is_changed: bool,
    saving: Option<JoinHandle<()>>,
}

impl Resolver {
    pub fn new(file: PathBuf, waker: Waker) -> Self {
        let saved = saved_addresses(&file);
        let (sender, answers) = channel();
        Self {
            names: BTreeMap::new(),
            waiting: VecDeque::new(),
            running: 0,
            sender,
            answers,
            waker,
            file,
            saved,
            is_changed: false,
            saving: None,
        }
    }

    /// The host's last known addresses, the likeliest first. `None` if it has never been looked up.
    pub fn known(&self, host: &str) -> Option<&[IpAddr]> {
        self.names.get(host).map(|name| &name.ips[..])
    }

    /// A member has proved its key at `ip`. The next answer drops the one before, if it has gone.
    pub fn note_worked(&mut self, host: &str, ip: IpAddr) {
        let Some(name) = self.names.get_mut(host) else { return };
        name.ips.retain(|other| *other != ip);
        name.ips.insert(0, ip);
        self.is_changed |= name.worked.replace(ip) != Some(ip);
    }

    /// A member has spoken from `ip`. That bears out an answer that told of a move there.
    pub fn note_heard(&mut self, host: &str, ip: IpAddr) {
        let has_moved = |name: &Name| {
            name.answer.contains(&ip) && name.worked.is_none_or(|old| !name.answer.contains(&old))
        };
        if self.names.get(host).is_some_and(has_moved) {
            self.note_worked(host, ip);
        }
    }

    /// The address to dial, for a link that has `missed` these, the oldest first.
    pub fn choose(&self, host: &str, missed: &mut Vec<IpAddr>) -> Option<IpAddr> {
        let (name, count) = (self.names.get(host)?, missed.len());
        missed.retain(|ip| name.ips.contains(ip));
        // Answers that keep changing always have an address that has not been missed.
        let worked = name.worked.filter(|_| missed.len() < count);
        worked.or(name.ips.iter().find(|ip| !missed.contains(ip)).or(missed.first()).copied())
    }

    /// [`Resolver::poll`] will have an answer for `host`.
    pub fn look_up(&mut self, host: &str) {
        let saved = || Name::saved(self.saved.remove(host).unwrap_or_default());
        let name = self.names.entry(host.into()).or_insert_with(saved);
        if !std::mem::replace(&mut name.is_asked, true) {
            self.waiting.push_back(host.into());
            self.start_lookup();
        }
    }

    fn start_lookup(&mut self) {
        let Some(host) = self.waiting.pop_front_if(|_| self.running < LOOKUPS_MAX) else { return };
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        let name = host.clone();
        let answer = move |ips| {
            sender.send((name, ips)).ok();
            waker.wake();
        };
        let fail = answer.clone();
        let ask = move || {
            answer((host, 0).to_socket_addrs().map(|found| found.map(|at| at.ip()).collect()))
        };
        self.running += 1;
        if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(ask) {
            fail(Err(error));
        }
    }

    /// A host whose lookup has ended, and how.
    pub fn poll(&mut self) -> Option<(String, io::Result<()>)> {
        let (host, answer) = self.answers.try_recv().ok()?;
        self.running -= 1;
        self.start_lookup();
        let name = self.names.get_mut(&host).expect("names are never forgotten");
        name.is_asked = false;
        let outcome = answer.and_then(|mut ips| {
            if ips.is_empty() {
                return Err(io::Error::other("its name has no address"));
            }
            ips.sort();
            ips.dedup();
            let before = name.ips.clone();
            name.take_answer(ips);
            self.is_changed |= name.ips != before;
            Ok(())
        });
        Some((host, outcome))
    }

    /// Begins to write the file, if it is out of date and is not being written.
    pub fn save(&mut self) {
        if !self.is_changed || self.saving.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return;
        }
        let lines = self.names.iter().map(|(host, name)| {
            let others = name.ips.iter().filter(|ip| name.worked != Some(**ip));
            name.worked.iter().chain(others).fold(host.clone(), |line, ip| format!("{line} {ip}"))
                + "\n"
        });
        let (file, text) = (self.file.clone(), lines.collect::<String>());
        let write = move || {
            if let Err(error) = replace_text(&file, &text) {
                tracing::warn!("a restart will need DNS: {error:#}");
            }
        };
        self.saving = thread::Builder::new().name("resolver".into()).spawn(write).ok();
        self.is_changed = self.saving.is_none();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ip(last: u8) -> IpAddr {
        IpAddr::from([127, 0, 0, last])
    }

    fn knowing(worked: u8) -> Resolver {
        let mut resolver = Resolver::new(PathBuf::new(), Waker::noop().clone());
        resolver.names.insert("quay".into(), Name::saved(vec![ip(worked)]));
        resolver
    }

    #[test]
    fn answers_that_keep_changing_leave_every_other_dial_to_the_address_that_worked() {
        let (mut resolver, mut missed, mut dialled) = (knowing(1), Vec::new(), Vec::new());
        for wrong in 2..8 {
            resolver.names.get_mut("quay").unwrap().take_answer(vec![ip(wrong)]);
            let chosen = resolver.choose("quay", &mut missed).unwrap();
            missed.retain(|other| *other != chosen);
            missed.push(chosen);
            dialled.push(chosen);
        }
        assert_eq!(dialled, [2, 1, 4, 1, 6, 1].map(ip));
    }

    #[test]
    fn a_wrong_answer_does_not_erase_the_new_address_from_which_a_member_has_spoken() {
        for (heard, kept) in [(2, 2), (9, 1)] {
            let mut resolver = knowing(1);
            resolver.names.get_mut("quay").unwrap().take_answer(vec![ip(2)]);
            resolver.note_heard("quay", ip(heard));
            resolver.names.get_mut("quay").unwrap().take_answer(vec![ip(3)]);
            assert_eq!(resolver.known("quay").unwrap(), [3, kept].map(ip));
        }
    }

    #[test]
    fn no_answer_erases_the_address_that_worked() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Resolver::new(folder.path().join("addresses"), Waker::noop().clone());
        let answer = |resolver: &mut Resolver, answer: &[u8]| {
            let saved = resolver.saved.remove("quay").unwrap_or_default();
            resolver.names.entry("quay".into()).or_insert(Name::saved(saved));
            resolver.running += 1;
            let ips = answer.iter().copied().map(ip).collect();
            resolver.sender.send(("quay".into(), Ok(ips))).unwrap();
            resolver.poll().unwrap().1.unwrap();
            resolver.save();
            resolver.saving.take().into_iter().for_each(|saving| saving.join().unwrap());
            resolver.known("quay").unwrap().to_vec()
        };
        let mut resolver = open();
        assert_eq!(answer(&mut resolver, &[3, 2]), [2, 3].map(ip));
        resolver.note_worked("quay", ip(3));
        assert_eq!(answer(&mut resolver, &[1]), [1, 3].map(ip));
        resolver.note_worked("quay", ip(3));
        assert_eq!(answer(&mut resolver, &[1]), [3, 1].map(ip));
        assert_eq!(answer(&mut resolver, &[5]), [5, 3].map(ip));

        let mut resolver = open();
        assert_eq!(answer(&mut resolver, &[4]), [4, 3].map(ip));
        resolver.note_worked("quay", ip(4));
        assert_eq!(answer(&mut resolver, &[4]), [ip(4)]);
    }
}
