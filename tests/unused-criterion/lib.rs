//! Empty. porcupine-rs depends on criterion, but only its benchmarks use it.
