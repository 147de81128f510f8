//! `println!` and `eprintln!` for every command, in place of the standard ones, which panic on a closed pipe or a full
//! disk. These let the command finish its work.

use std::{
    fmt::Arguments,
    io::{self, Write},
    sync::OnceLock,
};

use anyhow::bail;

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();

/// A line that cannot be written fails the command when it ends, in [`check`].
macro_rules! println {
    ($($line:tt)+) => { crate::printing::print(format_args!($($line)+)) };
}

/// These lines are no part of a command's result, so one that cannot be written is dropped.
macro_rules! eprintln {
    ($($line:tt)+) => { crate::printing::remark(format_args!($($line)+)) };
}

pub fn print(line: Arguments) {
    if let Err(error) = writeln!(io::stdout(), "{line}") {
        FIRST_FAILURE.get_or_init(|| error);
    }
}

pub fn remark(line: Arguments) {
    writeln!(io::stderr(), "{line}").ok();
}

pub fn check() -> anyhow::Result<()> {
    match FIRST_FAILURE.get() {
        Some(error) => bail!("the command has done its work, but cannot write to standard output: {error}"),
        None => Ok(()),
    }
}
