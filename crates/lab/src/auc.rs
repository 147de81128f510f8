/// The chance that a customer who defaulted (`true`) has a higher risk than one who did not.
///
/// A tie counts half. The result is NaN unless both outcomes occur.
pub fn auc(scored: &[(f64, bool)]) -> f64 {
    let mut scored = scored.to_vec();
    scored.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    let (mut defaulted, mut repaid, mut pairs_in_order) = (0.0, 0.0, 0.0);
    for tied in scored.chunk_by(|a, b| a.0 == b.0) {
        let tied_defaulted = tied.iter().filter(|(_, defaulted)| *defaulted).count() as f64;
        let tied_repaid = tied.len() as f64 - tied_defaulted;
        pairs_in_order += tied_defaulted * (repaid + tied_repaid / 2.0);
        defaulted += tied_defaulted;
        repaid += tied_repaid;
    }
    pairs_in_order / (defaulted * repaid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ties_count_half() {
        assert_eq!(auc(&[(0.9, true), (0.1, false)]), 1.0);
        assert_eq!(auc(&[(0.1, true), (0.9, false)]), 0.0);
        assert_eq!(auc(&[(0.5, true), (0.1, false), (0.9, true), (0.5, false)]), 0.875);
    }

    #[test]
    fn one_outcome_alone_has_no_auc() {
        assert!(auc(&[(0.1, true), (0.2, true)]).is_nan());
    }
}
