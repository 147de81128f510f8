//! The `agreement` dial: each panel's score is drawn towards the median of its members' solo scores.
//!
//! Panels that overlap then vote alike more often, and rank worse. A solo is trained like any panel,
//! from one member alone, so a blended panel still depends on nobody but its own members.

use charter::{MAX_MEMBERS, Panel};

/// All scores are log-odds. `solos` has one for each member.
pub fn blend(agreement: f32, panel: Panel, score: f32, solos: &[f32]) -> f32 {
    let mut own = [0.0; MAX_MEMBERS];
    let own = &mut own[..panel.len()];
    own.iter_mut().zip(panel.iter()).for_each(|(own, member)| *own = solos[member.index()]);
    own.sort_unstable_by(f32::total_cmp);
    let median = (own[(own.len() - 1) / 2] + own[own.len() / 2]) / 2.0;
    (1.0 - agreement) * score + agreement * median
}

#[cfg(test)]
mod tests {
    use charter::MemberId;

    use super::*;

    #[test]
    fn a_panel_moves_towards_the_median_of_its_own_members() {
        let solos = [-4.0, f32::NAN, 8.0, -2.0, 100.0];
        let panel = |members: &[u8]| members.iter().copied().map(MemberId).collect();
        assert_eq!(blend(1.0, panel(&[0, 2, 3]), 6.0, &solos), -2.0);
        assert_eq!(blend(0.25, panel(&[0, 2, 3]), 6.0, &solos), 4.0);
        assert_eq!(blend(1.0, panel(&[0, 2]), 6.0, &solos), 2.0);
    }
}
