#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| stillframe_fuzzing::messages_to_nodes(input));
