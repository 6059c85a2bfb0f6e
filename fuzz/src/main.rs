//! Hands the target that `ONCUE_FUZZ_TARGET` names to libFuzzer. Run it by `cargo xtask fuzz`.

#![no_main]

use std::sync::LazyLock;

use oncue_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    // The library's hook aborts even on a panic that the code under test expects and catches.
    drop(std::panic::take_hook());
    let wanted = std::env::var("ONCUE_FUZZ_TARGET").unwrap_or_default();
    let found = TARGETS.iter().find(|(name, _)| *name == wanted);
    found.unwrap_or_else(|| panic!("`{wanted}` is not listed in fuzz/src/lib.rs")).1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));
