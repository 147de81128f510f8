//! Which of today's banned columns a rollback would serve again.

use charter::{Charter, Publication};
use cluster::store::Store;
use report::Report;

use crate::models;

/// The columns that have been banned since this version was made, and that it may read. Its report shows which it cannot, unless
/// a member grades, since nobody knows what a grader has read.
pub async fn broken_by(
    store: &Store,
    charter: &Charter,
    version: &Publication,
    report: Option<&Report>,
) -> Vec<String> {
    if version.manifest.contents.charter == charter.digest() {
        return Vec::new();
    }
    // A charter that cannot be read proves no ban.
    let earlier = models::load(store, version.version).await.ok().map(|(earlier, _)| earlier);
    let may_read = |banned: &str| {
        let is_it = |column: &String| {
            column == data::GRADE_COLUMN || charter::column_key(column) == charter::column_key(banned)
        };
        earlier.as_ref().is_some_and(|it| it.has_field(banned))
            || report.is_none_or(|it| it.columns.is_empty() || it.columns.values().flatten().any(is_it))
    };
    let is_new = |banned: &str| charter.bans(banned) && !earlier.as_ref().is_some_and(|it| it.bans(banned));
    charter.banned_columns.iter().filter(|it| is_new(it) && may_read(it)).cloned().collect()
}
