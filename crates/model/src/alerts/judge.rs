//! The one rule that turns a row into facts, for seals and updates alike.

use arrayvec::ArrayVec;

use super::{
    facts::{Event, Kind, Memory, Reason, Seen, Standing, UNSEEN},
    favourites::is_still_disputed,
    leaps::{is_leap, known_fall},
    own_head::Steps,
};

/// One member's row of one customer, and what the tests that need other rows have found.
pub struct Evidence {
    pub seen: Seen,
    /// No version has been served this row before. One that is only sent again ends nothing.
    pub is_new: bool,
    /// This row or another member's record is [new](Self::is_new), or another member's seal [is news](is_news).
    pub has_news: bool,
    /// How far at least half of the other members' latest views have fallen. A withdrawn record has not.
    pub borne_out: Steps,
    /// The view that most of the other members reach.
    pub others: Steps,
    /// A crowd or an overhaul excuses a leap. That ends no alert.
    pub is_excused: bool,
    pub anomaly: Option<Kind>,
    /// The row has been ranked among all of a seal's rows, as only a run can do.
    pub is_ranked: bool,
    /// The embedding lies within the boundary that the standing `anomaly` broke.
    pub passes: bool,
}

/// How far a view may fall from its peak.
#[derive(Clone, Copy)]
pub struct Thresholds {
    /// The threshold that the latest run set.
    pub sealed: Steps,
    /// The threshold as updates have since lifted it. It applies to new leaps only, and ends no alert.
    pub lifted: Steps,
}

/// Whether a record that is served from the latest seal may end another member's alert, as a new update may. It must have
/// fallen from its `peak` by more than its member's `threshold`, since new towers alone move every view a little.
pub fn is_news(seen: Seen, peak: Steps, threshold: Steps) -> bool {
    !seen.is_update && seen.is_latest && seen.has_record && known_fall(peak, seen.view) > threshold
}

/// The facts that a row adds to a `memory`, in order: its `Seen`, and then any alerts that it raises or ends.
pub fn judge(mut memory: Memory, row: &Evidence, thresholds: Thresholds) -> ArrayVec<Event, 3> {
    let (Seen { view, is_latest, has_record, .. }, last_view) = (row.seen, memory.view);
    let threshold = memory.replay.map_or(thresholds.sealed, |it| it.held_to(thresholds.sealed));
    memory.apply(Event::Seen(row.seen));
    let (fall, has_news) = (memory.peak.saturating_sub(view), row.has_news && is_latest);
    let leap = Event::Raised { kind: Kind::Replay, view, peak: memory.peak, threshold };
    let ended = |it: Standing, reason| Event::Ended { kind: it.kind, name: it.name, reason };

    let replay = match memory.replay {
        // A rollback may serve an empty row from before the record existed. That is nothing that the member has done.
        None if !has_record && !is_latest => None,
        None => (!row.is_excused && is_leap(fall, row.borne_out, thresholds.lifted)).then_some(leap),
        Some(alert) if fall <= threshold => row.is_new.then(|| ended(alert, Reason::TakenBack)),
        Some(alert) if !is_leap(fall, row.borne_out, threshold) => {
            has_news.then(|| ended(alert, Reason::BorneOut))
        }
        // A second leap raises the alert anew, so that a lie cannot ride on one that is about to age out. It counts from
        // the view that raised the alert, so small steps add up, or from the last view if that was riskier.
        Some(alert) => {
            (is_latest && alert.name.max(last_view).saturating_sub(view) > threshold).then_some(leap)
        }
    };

    let threshold = thresholds.sealed;
    let is_accepted =
        memory.accepts(view, threshold) && replay.is_none_or(|it| matches!(it, Event::Ended { .. }));
    let anomaly = match (memory.anomaly, row.anomaly.filter(|_| !is_accepted)) {
        (standing, Some(kind)) => {
            let is_graver = |it: Standing| it.kind < kind && !matches!(it.kind, Kind::Outlying(_));
            standing.is_none_or(is_graver).then_some(Event::Raised { kind, view, peak: UNSEEN, threshold: 0 })
        }
        (Some(alert), None) => {
            let is_disputed = is_still_disputed((view, row.others), alert.name, threshold);
            let has_ended = match alert.kind {
                Kind::Replay | Kind::Ranked => row.is_ranked,
                Kind::Disputed => has_news && !is_disputed,
                Kind::Outlying(_) => row.is_new && row.passes && !is_disputed,
            };
            has_ended.then(|| ended(alert, if row.is_new { Reason::TakenBack } else { Reason::BorneOut }))
        }
        (None, None) => None,
    };
    [Some(Event::Seen(row.seen)), replay, anomaly].into_iter().flatten().collect()
}
