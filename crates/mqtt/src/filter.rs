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

/// Those that no other covers. A broker sends each retained copy once for each filter that it matches.
pub(crate) fn widest(filters: &[String]) -> Vec<String> {
    // A wildcard that is read as a level is matched only by a wildcard, but `+` stands for less than `#`.
    let covers = |outer: &str, inner: &str| {
        let depth = |it: &str| it.split('/').count();
        let has_rest = outer.ends_with('#') && depth(outer) <= depth(inner);
        matches(outer, inner) && (has_rest || !inner.ends_with('#'))
    };
    let mut widest = Vec::<String>::new();
    for filter in filters {
        if !widest.iter().any(|it| covers(it, filter)) {
            widest.retain(|it| !covers(filter, it));
            widest.push(filter.clone());
        }
    }
    widest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_that_another_covers_is_left_out() {
        let widest =
            |all: &str| widest(&Vec::from_iter(all.split(' ').map(String::from))).join(" ");
        assert_eq!(widest("site/cell/+ site/# site/# site a/b a/+"), "site/# a/+");
        assert_eq!(widest("a/+ a/# b/+/# b/#"), "a/# b/#");
        assert_eq!(widest("# $SYS/#"), "# $SYS/#");
        assert_eq!(widest("a/+/c a/b/+"), "a/+/c a/b/+");
    }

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
