//! Single faults, told one step at a time. The lab's simulator tries them in every combination.

mod additions;
mod approval;
mod cursors;
mod floors;
mod lagging;
mod presence;
mod rollout;
mod slow_lines;
mod stage;
mod stays;
mod training;
