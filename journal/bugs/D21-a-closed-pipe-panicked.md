# D21. Commands panicked on a closed pipe or a full disk

Found by the review of 1.0.0.

**How it showed.** `keys new`, `decisions --check` and `refresh` panicked if their output was a closed pipe, and `refresh` also on a full standard error, while its run went on.

**Cause.** `println!` and `eprintln!` panic when they cannot write.

**Fix.** The command line has its own two macros of those names (`tribunal/src/printing.rs`), so no later line can bring the bug back. A line for standard error is dropped if it cannot be written.
A line for standard output lets the command finish its work, and then fails it with the reason.

**Test.** `written_files::output_that_cannot_be_written_fails_a_command_and_stops_none_of_its_work`.

**Cost.** None.
