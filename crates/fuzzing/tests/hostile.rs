//! A fixed sample of what the fuzzers try. `PROPTEST_CASES` and `PROPTEST_RNG_SEED` widen it.

use proptest::collection::vec;
use proptest::prelude::any;
use proptest::test_runner::{Config, RngSeed, TestRunner};

fn survives(target: fn(&[u8]), cases: u32) {
    let config = Config {
        cases,
        rng_seed: RngSeed::Fixed(0),
        max_shrink_iters: 200,
        failure_persistence: None,
        ..Config::default()
    };
    let mut runner = TestRunner::new(proptest::test_runner::contextualize_config(config));
    let outcome = runner.run(&vec(any::<u8>(), 0..400), |input| {
        target(&input);
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_message_has_one_encoding() {
    survives(stillframe_fuzzing::message, 20_000);
}

#[test]
fn a_damaged_log_yields_only_records_that_were_written() {
    survives(stillframe_fuzzing::store, 20_000);
}

#[test]
fn no_answer_panics_a_client() {
    survives(stillframe_fuzzing::answer, 20_000);
}

#[test]
fn no_history_file_panics_the_checker() {
    survives(stillframe_fuzzing::history, 2000);
}

#[test]
fn no_text_file_panics_its_reader() {
    survives(stillframe_fuzzing::settings, 1000);
}

#[test]
fn damaged_messages_panic_no_node_and_break_no_promise() {
    survives(stillframe_fuzzing::messages_to_nodes, 100);
}

#[test]
fn damaged_records_panic_no_node() {
    survives(stillframe_fuzzing::records_to_node, 100);
}
