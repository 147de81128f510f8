//! Scoring while machines fail. [`scene::Scene::check`] also holds what its clients heard to the promises.

mod buckets;
mod campaign;
mod catching_up;
mod checker;
mod dismissals;
mod floors;
mod heard;
mod hung_stores;
mod leaves;
mod lost_entries;
mod lost_sites;
mod members;
mod open_bugs;
mod outages;
mod overlay;
mod presence;
mod register;
mod replicas;
mod restarts;
mod restores;
mod revisions;
mod rollouts;
pub mod scene;
mod slow_disks;
mod slow_links;
mod stale;
mod stalls;
