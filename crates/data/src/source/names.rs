//! Finding columns by name, however a file spells them.

use std::collections::HashMap;

use charter::column_key;

/// The position among `present` of each wanted name. Another spelling will do, if just one column has it, and that
/// column is not wanted under its own name.
pub(crate) fn find_columns(wanted: &[&str], present: &[&str]) -> Vec<Option<usize>> {
    let exact: HashMap<_, _> = present.iter().enumerate().rev().map(|(at, &name)| (name, at)).collect();
    let mut found: Vec<_> = wanted.iter().map(|name| exact.get(name).copied()).collect();
    if found.contains(&None) {
        let mut by_key = HashMap::<String, [Vec<usize>; 2]>::new();
        for (at, name) in wanted.iter().enumerate().filter(|&(at, _)| found[at].is_none()) {
            by_key.entry(column_key(name)).or_default()[0].push(at);
        }
        for (at, name) in present.iter().enumerate().filter(|&(at, _)| !found.contains(&Some(at))) {
            by_key.entry(column_key(name)).or_default()[1].push(at);
        }
        for [lacking, spare] in by_key.values() {
            if let (&[lacking], &[spare]) = (&lacking[..], &spare[..]) {
                found[lacking] = Some(spare);
            }
        }
    }
    found
}
