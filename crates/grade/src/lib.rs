//! Turns a member's table into one coarse column, before any node sees it.
//!
//! A [`Grader`] is a frozen preprocessing, one small tower, and bands that turn the tower's score into a
//! grade from -7 to 7. The member [`fit`]s it once, applies it in every export, and gives its trainer only
//! the graded file. Whatever the bank then does, it learns no more of a row than its grade.
//!
//! That argument holds only if the raw table is out of the bank's reach. So this crate has no network code,
//! and depends on none. It learns from a sample, and streams the rest, keeping only each row's ID and grade.

mod fit;
mod graded;
mod grader;
mod reasons;
mod sample;

pub use fit::{Findings, Settings, fit};
pub use graded::write_no_grades;
pub use grader::{Applied, Grader};
pub use reasons::Notice;
