//! Reads an answer while it is passed on, and keeps all but its values.
//!
//! A short process pays a page fault for all memory that it touches, so holding a large answer whole
//! costs more than receiving it (journal/interfaces.md).

use crate::wire::Answer;
use crate::{Error, Format, Slot};

const SLOTS_OPEN: &[u8] = br#""slots":["#;

pub(crate) struct Outline {
    format: Format,
    /// The answer so far, without the `slots` that were taken out of its JSON.
    rest: Vec<u8>,
    /// Where its list of slots begins.
    list: Option<usize>,
    slots: Vec<Slot>,
}

impl Outline {
    pub fn new(format: Format) -> Self {
        Self { format, rest: Vec::new(), list: None, slots: Vec::new() }
    }

    pub fn add(&mut self, part: &[u8]) {
        let searched = self.rest.len().saturating_sub(SLOTS_OPEN.len());
        self.rest.extend_from_slice(part);
        if self.format == Format::Json && self.list.is_none() {
            let found =
                self.rest[searched..].windows(SLOTS_OPEN.len()).position(|it| it == SLOTS_OPEN);
            self.list = found.map(|at| searched + at + SLOTS_OPEN.len());
        }
        // Otherwise no slot ends in it, and a long value would be read again for each of its parts.
        if let Some(list) = self.list.filter(|_| part.contains(&b'}')) {
            let mut end = list;
            while let Some((slot, length)) = slot_and_comma(&self.rest[end..]) {
                self.slots.push(Slot { value: None, ..slot });
                end += length;
            }
            self.rest.drain(list..end);
        }
    }

    /// The answer, if it is whole and well formed. Its slots may lack their values.
    pub fn finish(mut self) -> Result<Answer, Error> {
        let mut answer = Answer::decode(self.format, &self.rest.into())?;
        if !self.slots.is_empty() && answer.view.slots.is_empty() {
            return Err(Error::garbled("its slots end with a comma"));
        }
        self.slots.append(&mut answer.view.slots);
        answer.view.slots = self.slots;
        Ok(answer)
    }
}

/// The slot that `json` begins with, and its length with the comma after it.
fn slot_and_comma(json: &[u8]) -> Option<(Slot, usize)> {
    let mut items = serde_json::Deserializer::from_slice(json).into_iter();
    let (slot, length) = (items.next()?.ok()?, items.byte_offset());
    (json.get(length) == Some(&b',')).then_some((slot, length + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: &str = concat!(
        r#"{"round":7,"id":"\"slots\":[","restarted":2,"slots":[{"slot":0,"seq":4,"value":"YWJj"},"#,
        r#"{"slot":1,"seq":5,"value":null,"void":true},{"slot":9,"seq":6,"value":null}],"#,
        r#""update":{"slot":0,"seq":4,"superseded":false}}"#
    );

    fn outline(text: &str, part_bytes: usize) -> Outline {
        let mut outline = Outline::new(Format::Json);
        text.as_bytes().chunks(part_bytes).for_each(|part| outline.add(part));
        outline
    }

    #[test]
    fn it_has_all_but_the_values_wherever_the_parts_end() {
        let mut whole: Answer = serde_json::from_str(ANSWER).unwrap();
        whole.view.slots[0].value = None;
        for part_bytes in 1..=ANSWER.len() {
            let outline = outline(ANSWER, part_bytes);
            assert_eq!(outline.slots.len(), 2, "it has kept their text");
            let answer = outline.finish().unwrap();
            assert_eq!((&answer.view, answer.update), (&whole.view, whole.update));
        }
        let spaced = outline(&ANSWER.replace(":[{", ": [{"), 5).finish().unwrap();
        assert_eq!(spaced.view.slots.len(), 3);
    }

    #[test]
    fn it_refuses_what_is_cut_short_or_malformed() {
        let faults =
            [("YWJj", "YW!j"), (r#""seq":5,"#, ""), (r#"{"slot":9,"seq":6,"value":null}"#, "")];
        let wrong = faults.map(|(right, wrong)| ANSWER.replace(right, wrong));
        for text in (0..ANSWER.len()).map(|end| &ANSWER[..end]).chain(wrong.iter().map(|it| &**it))
        {
            assert!([1, 7, 1000].iter().all(|it| outline(text, *it).finish().is_err()), "{text}");
        }
    }
}
