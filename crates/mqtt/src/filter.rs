//! The filters that say which topics to keep.

use anyhow::{Result, ensure};

/// Reads a filter as it was typed. A shared subscription gets only some of the messages, and none
/// that are retained, so it stands for its plain filter.
pub(crate) fn parse(text: &str) -> Result<String> {
    let shared = text.strip_prefix("$share/").and_then(|rest| Some(rest.split_once('/')?.1));
    let filter = shared.or(text.strip_prefix("$queue/")).unwrap_or(text);
    ensure!(
        rumqttc::valid_filter(filter) && filter.len() <= u16::MAX.into(),
        "`+` must be a whole level, and `#` the whole last one, as in site/+/power or site/#"
    );
    Ok(filter.into())
}

/// MQTT's rule. The library's own panics on a topic that begins with a letter outside ASCII.
pub(crate) fn matches(filter: &str, topic: &str) -> bool {
    if topic.starts_with('$') && filter.starts_with(['#', '+']) {
        return false;
    }
    let mut levels = topic.split('/');
    for wanted in filter.split('/') {
        if wanted == "#" {
            return true;
        }
        if !levels.next().is_some_and(|level| wanted == "+" || wanted == level) {
            return false;
        }
    }
    levels.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_match_whole_levels() {
        let topics = ["ö", "ö/a", "ö/a/b", "öl/a"];
        let matched = |filter| topics.map(|topic| u8::from(matches(filter, topic)));
        assert_eq!(["ö/#", "+/a", "ö"].map(matched), [[1, 1, 1, 0], [0, 1, 0, 1], [1, 0, 0, 0]]);
    }

    #[test]
    fn filters_are_read_as_a_broker_reads_them() {
        for shared in ["$share/store/site/#", "$queue/site/#"] {
            assert_eq!(parse(shared).unwrap(), "site/#");
        }
        assert_eq!(["#", "+/a", "$SYS/#"].map(|it| matches(it, "$SYS/a")), [false, false, true]);
    }
}
