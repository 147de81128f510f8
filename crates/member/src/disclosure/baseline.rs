//! A column's budget, from the member's configuration and from what the column usually reads.

use std::collections::BTreeMap;

use cluster::config::Budgets;
use serde::{Deserialize, Serialize};

/// What each column read in the first published run that had it. It does not follow later runs, or the
/// bank could raise it a little every night.
#[derive(Default, Serialize, Deserialize)]
pub struct Baseline(pub(super) BTreeMap<String, Usual>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Usual {
    pub reading: f32,
    /// What that run's noisy labels were worth, in true ones.
    pub labels: f32,
}

impl Usual {
    /// A little for chance, and a share of what the baseline left hidden, so that a column which reads high
    /// has a budget below 1 too.
    ///
    /// With few labels, which columns the towers lean on is partly luck, so honest runs differ widely.
    /// Only the baseline's labels count, since the bank could bring few on purpose to a later run.
    /// `journal/disclosure-meter.md` has the rises that the constants are set above.
    fn default_rise(self) -> f32 {
        let share = (0.35 + 25.0 / self.labels.sqrt()).min(0.85);
        let rise = (0.05 + share * (1.0 - self.reading)).min(0.7);
        // A limit so near 1, on a column that is half revealed already, would mostly halt honest runs.
        if self.reading >= 0.5 && self.reading + rise > 0.9 { 1.0 } else { rise }
    }
}

impl Baseline {
    /// The highest reading that this column may have, if there is a limit.
    pub fn budget(&self, column: &str, budgets: &Budgets) -> Option<f32> {
        // Whatever a member with one column sends is that column, so any rise may be honest.
        let default = |usual: &Usual| if self.0.len() > 1 { usual.default_rise() } else { 1.0 };
        let rise = |usual: &Usual| budgets.max_rise.map_or_else(|| default(usual), |rise| rise.0);
        let risen = self.0.get(column).map(|usual| (usual.reading + rise(usual)).min(1.0));
        let general = risen.into_iter().chain(budgets.max_reading.map(|most| most.0)).reduce(f32::min);
        budgets.columns.get(column).map(|own| own.0).or(general)
    }
}

#[cfg(test)]
mod tests {
    use cluster::config::Share;

    use super::*;

    #[test]
    fn a_half_revealed_column_has_a_default_limit_only_if_labels_are_plenty() {
        let rises = [4000.0, 4e6].map(|labels| Usual { reading: 0.6, labels }.default_rise());
        assert!(rises[0] == 1.0 && rises[1] < 0.2, "{rises:?}");
    }

    #[test]
    fn a_members_only_column_has_no_limit_by_default() {
        let baseline = Baseline([("only".to_owned(), Usual { reading: 0.3, labels: 2000.0 })].into());
        assert_eq!(baseline.budget("only", &Budgets::default()), Some(1.0));
    }

    #[test]
    fn a_columns_own_budget_outranks_the_lower_of_the_general_ones() {
        let usual = |reading, labels| Usual { reading, labels };
        let columns = [("a", usual(0.1, 4e6)), ("b", usual(0.1, 500.0)), ("high", usual(0.99, 4e6))];
        let baseline = Baseline(columns.map(|(name, usual)| (name.to_owned(), usual)).into());
        let percents = |budgets: &Budgets| {
            ["a", "b", "high", "new"]
                .map(|name| baseline.budget(name, budgets).map(|it| (it * 100.0).round() as u8))
        };
        assert_eq!(percents(&Budgets::default()), [Some(48), Some(80), Some(100), None]);
        let columns = [("high".to_owned(), Share(0.9))].into();
        let set = Budgets { max_rise: Some(Share(0.2)), max_reading: Some(Share(0.5)), columns };
        assert_eq!(percents(&set), [Some(30), Some(30), Some(90), Some(50)]);
    }
}
