//! Scoring while machines fail.

mod checker;
