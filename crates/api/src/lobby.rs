//! Connections that have been accepted and wait to be heard, in a line for each source.
//!
//! In the kernel's queue a newcomer would wait for the handshakes of all who came before it.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

pub(crate) struct Lobby<T> {
    lines: HashMap<IpAddr, VecDeque<T>>,
    count: usize,
}

impl<T> Lobby<T> {
    pub fn new() -> Self {
        Self { lines: HashMap::new(), count: 0 }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn length_of(&self, source: IpAddr) -> usize {
        self.lines.get(&source).map_or(0, VecDeque::len)
    }

    /// Whether that begins a line, which lasts until [`Lobby::end_if_empty`].
    pub fn push(&mut self, source: IpAddr, connection: T) -> bool {
        let is_new = !self.lines.contains_key(&source);
        self.lines.entry(source).or_default().push_back(connection);
        self.count += 1;
        is_new
    }

    pub fn pop(&mut self, source: IpAddr) -> Option<T> {
        self.lines.get_mut(&source)?.pop_front().inspect(|_| self.count -= 1)
    }

    pub fn end_if_empty(&mut self, source: IpAddr) -> bool {
        self.lines.get(&source).is_some_and(VecDeque::is_empty)
            && self.lines.remove(&source).is_some()
    }

    /// Takes the newest connection of the source that has most, of those that `may_lose` one. No
    /// source loses its only one.
    pub fn shed(&mut self, may_lose: impl Fn(IpAddr) -> bool) -> Option<T> {
        let crowds = self.lines.iter_mut().filter(|(it, line)| line.len() > 1 && may_lose(**it));
        crowds.max_by_key(|(_, line)| line.len())?.1.pop_back().inspect(|_| self.count -= 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_is_shed() {
        let [crowd, known, lone] = [1, 2, 3].map(|last| IpAddr::from([10, 0, 0, last]));
        let mut lobby = Lobby::new();
        for (source, numbers) in [(crowd, 0..3), (known, 10..14), (lone, 20..21)] {
            numbers.for_each(|it| assert_eq!(lobby.push(source, it), it % 10 == 0));
        }
        assert_eq!(lobby.shed(|_| true), Some(13));
        assert_eq!(lobby.shed(|source| source != known), Some(2));
        assert_eq!(lobby.shed(|source| source == lone), None);
        assert_eq!((lobby.pop(crowd), lobby.pop(lone), lobby.len()), (Some(0), Some(20), 4));
        assert!(lobby.end_if_empty(lone) && !lobby.end_if_empty(crowd) && lobby.push(lone, 21));
    }
}
