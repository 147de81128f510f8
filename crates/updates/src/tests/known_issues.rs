//! Gaps that remain behind a fix. The README lists them, and each test is expected to fail.
