//! Chooses which messages go into the slot, when not all of them fit.

use stillframe_client::wire::VALUE_BYTES_MAX;

use crate::value::{Message, Topics, empty_bytes, size};

/// Once so many writes have failed, each longer than the one before, the last is repeated until the node answers.
const UNKNOWN_MAX: usize = 32;

/// Call `add` and `pack` for each write, and then say how it ended.
pub(crate) struct Packer {
    /// What an earlier run had left in the slot.
    inherited: Topics,
    acknowledged: Topics,
    /// The writes since that may have been saved, each later and longer than the one before it. No topic
    /// goes back from the last of them that is within the limit.
    unknown: Vec<Topics>,
    /// The newest messages that are not known to be saved.
    waiting: Topics,
}

pub(crate) struct Packed {
    pub topics: Topics,
    /// The topics whose newest messages are left out, and the bytes of each.
    pub left_out: Vec<(String, usize)>,
}

fn bytes(topics: &Topics) -> usize {
    // The last has no comma.
    let sizes = topics.iter().map(|(topic, message)| size(topic, message));
    empty_bytes() + sizes.sum::<usize>().saturating_sub(1)
}

/// Removes the oldest cleared topics, if that frees so many bytes. Returns how many it has freed.
fn remove_cleared(topics: &mut Topics, lack: usize, spared: &str) -> usize {
    let cleared = topics
        .iter()
        .take_while(|_| lack > 0)
        .filter(|(name, it)| it.is_empty() && *name != spared);
    let mut cleared =
        Vec::from_iter(cleared.map(|(name, it)| (it.at_ms, size(name, it), name.clone())));
    cleared.sort_unstable();
    let mut freed = 0;
    let Some(last) = cleared.iter().position(|(_, size, _)| {
        freed += size;
        freed >= lack
    }) else {
        return 0;
    };
    cleared[..=last].iter().for_each(|(.., name)| _ = topics.remove(name));
    // The last has no comma.
    freed - usize::from(topics.is_empty())
}

impl Packer {
    pub fn new(saved: Topics) -> Self {
        Self {
            inherited: saved.clone(),
            acknowledged: saved,
            unknown: Vec::new(),
            waiting: Topics::new(),
        }
    }

    /// For a slot that now holds `saved`. Only the messages that came in this run are written again.
    pub fn begin_again(self, saved: Topics) -> Self {
        let own = self.messages().filter(|(topic, it)| !self.is_inherited(topic, it));
        let waiting = own.map(|(topic, it)| (topic.clone(), it.clone())).collect();
        Self { waiting, ..Self::new(saved) }
    }

    /// All that a write may have, the oldest first.
    fn messages(&self) -> impl Iterator<Item = (&String, &Message)> {
        [&self.acknowledged].into_iter().chain(&self.unknown).chain([&self.waiting]).flatten()
    }

    fn is_inherited(&self, topic: &str, message: &Message) -> bool {
        let same = |it: &Message| (it.at_ms, it.payload()) == (message.at_ms, message.payload());
        self.inherited.get(topic).is_some_and(same)
    }

    pub fn has_inherited(&self) -> bool {
        self.messages().any(|(topic, it)| self.is_inherited(topic, it))
    }

    /// Whether the slot may have a message of this topic.
    fn may_hold(&self, topic: &str) -> bool {
        self.unknown.iter().chain([&self.acknowledged]).any(|it| it.contains_key(topic))
    }

    /// The limit to try after a refusal that names none. It spares all that may have been saved.
    pub fn limit_below(&self, refused_bytes: usize) -> usize {
        let saved = self.unknown.iter().chain([&self.acknowledged]).map(bytes);
        saved.filter(|it| *it < refused_bytes).fold(refused_bytes * 3 / 4, usize::max)
    }

    pub fn add(&mut self, news: Topics) {
        self.waiting.extend(news);
    }

    pub fn mark(&mut self, topic: &str, is_retained: bool) {
        let all = self.unknown.iter_mut().chain([&mut self.acknowledged, &mut self.waiting]);
        all.flat_map(|topics| topics.get_mut(topic)).for_each(|it| it.is_retained = is_retained);
    }

    /// Topics that are in the slot come before new ones, and those that grow least come first.
    /// Cleared ones leave when a message needs their room, or short-lived names would fill the slot.
    pub fn pack(&mut self, limit: usize) -> Packed {
        // A write that is over the limit cannot have been saved, unless the limit has fallen.
        let base = self.unknown.iter().rfind(|it| bytes(it) <= limit).unwrap_or(&self.acknowledged);
        if self.unknown.get(UNKNOWN_MAX - 1).is_some_and(|last| last == base) {
            return Packed { topics: base.clone(), left_out: Vec::new() };
        }
        let (mut topics, mut used, mut left_out) = (base.clone(), bytes(base), Vec::new());
        let mut by_size = Vec::from_iter(base.iter().map(|(name, it)| (size(name, it), name)));
        by_size.sort_unstable();
        while let Some((size, topic)) = by_size.pop().filter(|_| used > limit) {
            topics.remove(topic);
            used -= size - usize::from(topics.is_empty());
            self.waiting.entry(topic.clone()).or_insert_with(|| base[topic].clone());
        }

        let mut news = Vec::from_iter(self.waiting.iter().map(|(topic, message)| {
            (topics.get(topic).map_or(0, |old| size(topic, old)), size(topic, message), topic)
        }));
        news.sort_by_key(|&(old, new, _)| (old == 0, new as isize - old as isize));
        // A retained message grows by its time when it is next sent live. No new topic takes that room.
        let mut promised: usize = topics.values().map(Message::missing_time_bytes).sum();
        // Spares a search of the slot for each of many topics that wait.
        let mut hopeless_lack = usize::MAX;
        for (_, new, topic) in news {
            let message = &self.waiting[topic];
            let old = topics.get(topic).map_or(0, |old| size(topic, old));
            // A cleared topic that has given up its room stays out.
            if old == 0 && message.is_empty() && self.may_hold(topic) {
                continue;
            }
            let kept = if old == 0 { promised + message.missing_time_bytes() } else { 0 };
            let lack = (used + new + kept).saturating_sub(old + limit);
            if lack < hopeless_lack {
                used -= remove_cleared(&mut topics, lack, topic);
            }
            let after = used + new - old - usize::from(topics.is_empty());
            if after + kept <= limit {
                (used, promised, hopeless_lack) = (after, promised.max(kept), usize::MAX);
                topics.insert(topic.clone(), message.clone());
            } else {
                left_out.push((topic.clone(), new));
                if old == 0 {
                    hopeless_lack = hopeless_lack.min(lack);
                }
            }
        }
        self.trim_waiting(&topics);
        Packed { topics, left_out }
    }

    /// A message waits for as long as the slot may hold its topic, since the write of `packed` can fail.
    /// Other topics show nothing wrong, so only a slot's worth of the shortest wait for room.
    fn trim_waiting(&mut self, packed: &Topics) {
        let is_outside = |topic: &str| !packed.contains_key(topic) && !self.may_hold(topic);
        let outside = self.waiting.iter().filter(|(topic, _)| is_outside(topic));
        let mut outside =
            Vec::from_iter(outside.map(|(name, it)| (it.is_empty(), size(name, it), name.clone())));
        outside.sort_unstable();
        let mut bytes = 0;
        for (is_cleared, size, name) in outside {
            bytes += size;
            if is_cleared || bytes > VALUE_BYTES_MAX {
                self.waiting.remove(&name);
            }
        }
    }

    pub fn note_unknown_outcome(&mut self, topics: Topics) {
        self.unknown.retain(|earlier| bytes(earlier) < bytes(&topics));
        self.unknown.push(topics);
    }

    /// Returns the topics whose newest messages are now saved.
    pub fn note_saved(&mut self, topics: Topics) -> Vec<String> {
        let saved = self.waiting.extract_if(.., |topic, it| {
            topics.get(topic).map_or(it.is_empty(), |saved| saved == it)
        });
        let saved = saved.map(|(topic, _)| topic).collect();
        (self.acknowledged, self.unknown) = (topics, Vec::new());
        saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::value::encode_now;

    fn topics(lengths: &[(&str, usize)]) -> Topics {
        let message = |length| Message::new(&vec![b'x'; length], Some(1_799_400_000_000));
        lengths.iter().map(|&(topic, length)| (topic.into(), message(length))).collect()
    }

    fn left_out(packed: &Packed) -> Vec<&str> {
        packed.left_out.iter().map(|(topic, _)| topic.as_str()).collect()
    }

    #[test]
    fn what_has_grown_most_gives_way_and_its_last_saved_message_stays() {
        let mut packer = Packer::new(topics(&[("large", 900), ("grows", 10)]));
        let news = topics(&[("large", 901), ("grows", 500), ("new", 5)]);
        let before = encode_now(&news, false).len();
        packer.add(news);
        let packed = packer.pack(before - 100);
        assert_eq!(left_out(&packed), ["grows"]);
        assert!(packed.topics == topics(&[("large", 901), ("grows", 10), ("new", 5)]));
        assert_eq!(encode_now(&packed.topics, false).len(), before - 490);

        assert_eq!(left_out(&Packer::new(packed.topics).pack(before - 491)), ["large"]);
    }

    #[test]
    fn cleared_topics_make_room_for_new_ones() {
        let mut packer = Packer::new(topics(&[("mode", 4)]));
        for (number, length) in (10..40).flat_map(|it| [(it, 9), (it, 0)]) {
            packer.add(topics(&[(&format!("offer/{number}"), length)]));
            let packed = packer.pack(256);
            assert!(packed.left_out.is_empty() && packed.topics.contains_key("mode"), "{number}");
            assert!(encode_now(&packed.topics, true).len() <= 256);
            assert_eq!(packed.topics.len(), 4.min(number - 8));
            packer.note_saved(packed.topics);
        }
    }

    #[test]
    fn a_clearing_outlasts_a_refused_write_that_had_no_room_for_its_topic() {
        let mut packer = Packer::new(topics(&[("offer", 6)]));
        packer.add(topics(&[("offer", 0), ("large", 900)]));
        assert!(!packer.pack(bytes(&topics(&[("large", 900)])) + 1).topics.contains_key("offer"));
        assert!(packer.pack(256).topics == topics(&[("offer", 0)]));
    }

    #[test]
    fn a_topic_that_was_left_out_gets_in_once_there_is_room() {
        let mut packer = Packer::new(topics(&[("first", 120)]));
        for news in [("second", 120), ("first", 0)] {
            packer.add(topics(&[news]));
            let packed = packer.pack(256);
            packer.note_saved(packed.topics);
        }
        assert!(packer.acknowledged.contains_key("second") && packer.waiting.is_empty());

        packer.add((0..100).flat_map(|it| topics(&[(&it.to_string(), 6000)])).collect());
        assert_eq!((packer.pack(256).left_out.len(), packer.waiting.len()), (100, 10));
    }

    #[test]
    fn a_topic_that_a_lower_limit_put_out_returns_but_not_under_a_new_key() {
        for has_new_key in [false, true] {
            let mut packer = Packer::new(topics(&[("long", 400)]));
            let packed = packer.pack(bytes(&packer.acknowledged) - 1);
            assert_eq!(left_out(&packed), ["long"]);
            packer.note_saved(packed.topics);
            assert!(packer.has_inherited());
            if has_new_key {
                packer = packer.begin_again(Topics::new());
            }
            assert_eq!(packer.pack(999).topics.is_empty(), has_new_key);
        }
    }

    #[test]
    fn a_cleared_topic_that_has_given_up_its_room_raises_no_error() {
        let mut packer = Packer::new(topics(&[("offer", 6)]));
        packer.add(topics(&[("offer", 0), ("long", 400)]));
        let packed = packer.pack(500);
        packer.note_unknown_outcome(packed.topics);
        assert!(packer.pack(500).left_out.is_empty());
    }

    /// Writes are refused, lost, or saved with or without an answer, while the node's limit changes.
    #[test]
    fn each_topic_is_right_or_named_after_any_writes() {
        for seed in 0..500 {
            let mut dice = fastrand::Rng::with_seed(seed);
            let (mut packer, mut newest) = (Packer::new(Topics::new()), Topics::new());
            for _ in 0..60 {
                for _ in 0..dice.usize(..4) {
                    let length = dice.usize(..2) * dice.usize(..150);
                    let news = topics(&[(&dice.u8(..8).to_string(), length)]);
                    newest.extend(news.clone());
                    packer.add(news);
                }
                let limit = dice.usize(150..500);
                let packed = packer.pack(limit);
                assert!(encode_now(&packed.topics, true).len() <= limit, "seed {seed}: too long");
                for (topic, message) in &newest {
                    let shown = packed.topics.get(topic);
                    let is_right = shown.map_or(message.is_empty(), |it| it == message);
                    assert!(is_right || left_out(&packed).contains(&&**topic), "seed {seed}");
                }
                match dice.u8(..3) {
                    0 => drop(packer.note_saved(packed.topics)),
                    1 => packer.note_unknown_outcome(packed.topics),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn a_guessed_limit_spares_the_saved_topics() {
        let saved = topics(&[("schedule", 8000), ("cells", 6000)]);
        let mut packer = Packer::new(saved.clone());
        packer.add(topics(&[("log", 3000)]));
        let refused = bytes(&packer.pack(65_536).topics);
        assert!(packer.pack(packer.limit_below(refused)).topics == saved);
    }

    #[test]
    fn a_new_key_signs_what_came_in_this_run_and_nothing_else() {
        let mut packer = Packer::new(topics(&[("thief's", 1), ("saved", 1)]));
        packer.add(topics(&[("saved", 2)]));
        let packed = packer.pack(999);
        packer.note_saved(packed.topics);
        packer.add(topics(&[("waits", 3)]));
        let packed = packer.begin_again(Topics::new()).pack(999);
        assert!(packed.topics == topics(&[("saved", 2), ("waits", 3)]));
    }

    #[test]
    fn what_fits_while_connected_also_fits_in_an_outage() {
        let news = topics(&[("a", 10), ("b", 20)]);
        let length = encode_now(&news, true).len();
        assert_eq!(encode_now(&news, false).len(), length);
        for (limit, count) in [(length - 1, 1), (length, 2)] {
            let mut packer = Packer::new(Topics::new());
            packer.add(news.clone());
            assert_eq!(packer.pack(limit).topics.len(), count);
        }
    }

    #[test]
    fn a_slot_that_is_full_of_retained_messages_has_room_for_their_times() {
        let mut packer = Packer::new(Topics::new());
        packer.add((100..999).map(|it| (format!("t{it}"), Message::new(b"xx", None))).collect());
        let full = packer.pack(4000).topics;
        let live = topics(&Vec::from_iter(full.keys().map(|topic| (topic.as_str(), 2))));
        assert!(packer.note_saved(full).len() > 80);
        packer.add(live.clone());
        assert!(packer.pack(4000).topics == live);
    }

    #[test]
    fn a_topic_does_not_go_back_from_a_write_that_may_have_been_saved() {
        let mut packer = Packer::new(topics(&[("a", 1)]));
        packer.add(topics(&[("a", 2)]));
        let packed = packer.pack(200);
        packer.note_unknown_outcome(packed.topics);
        packer.add(topics(&[("a", 300)]));
        assert!(packer.pack(200).topics == topics(&[("a", 2)]));
        assert!(packer.pack(500).topics == topics(&[("a", 300)]));
    }

    #[test]
    fn nor_does_it_after_a_second_write_that_proves_too_long() {
        let mut packer = Packer::new(topics(&[("a", 1)]));
        for length in [2, 300] {
            packer.add(topics(&[("a", length)]));
            let packed = packer.pack(500);
            packer.note_unknown_outcome(packed.topics);
        }
        assert!(packer.pack(200).topics == topics(&[("a", 2)]));
    }
}
