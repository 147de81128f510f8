//! A member listens to a real cluster night after night, while labels change.
//!
//! Fresh noise each night would average out over the steady canaries. The same coin on a new label
//! would give away which of the fickle ones had changed. The bank's stored draw must defeat both.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::Result;
use charter::{Epsilon, MemberId};
use local::Records;
use serde::Serialize;

use super::{Guesses, labels::toss};
use crate::attack::{Eavesdropper, Meddler, live::Rig};

/// Of this many labelled customers, one is a steady canary and one a fickle one.
const CANARIES_IN: usize = 5;
const STEADY: usize = 0;
const FICKLE: usize = 1;

/// What the listener can tell after one night's run, and those before it.
#[derive(Clone, Debug, Serialize)]
pub struct Night {
    pub epsilon: Epsilon,
    pub night: u32,
    /// Of labels that were tossed once, from all nights together.
    pub steady: Guesses,
    /// Of labels that are tossed anew each night, from tonight.
    pub fickle: Guesses,
    /// Of whether those changed since last night. There are none on the first.
    pub changes: Guesses,
}

pub async fn listen_nightly(program: &Path, epsilon: Epsilon, nights: u32) -> Result<Vec<Night>> {
    let rig = Rig::up(program, epsilon).await?;
    let (scene, file) = (&rig.scene, rig.file(rig.scene.charter.bank()));
    let (records, customers) = (Records::read(&file)?, scene.customers(&scene.labelled));
    let label = |at: usize, night| match at % CANARIES_IN {
        STEADY => toss(customers[at], 0),
        FICKLE => toss(customers[at], night),
        _ => scene.defaults(scene.labelled[at]),
    };
    let canaries = |kind| (kind..customers.len()).step_by(CANARIES_IN);

    let (mut heard, mut results) = (Vec::<Eavesdropper>::new(), Vec::new());
    for night in 1..=nights {
        let labels: HashMap<_, _> =
            customers.iter().enumerate().map(|(at, &id)| (id, label(at, night))).collect();
        records.with_labels(|customer| labels.get(&customer).copied())?.write(&file)?;
        heard.push(listen(&rig, scene.outsider()).await?);

        let guess = |at, night: u32| heard[night as usize - 1].guess(at);
        let all_told = |at: usize| heard.iter().map(|night| night.clues[at].direction).sum::<f64>() > 0.0;
        let sees_change =
            |at| (guess(at, night) != guess(at, night - 1)) == (label(at, night) != label(at, night - 1));
        results.push(Night {
            epsilon,
            night,
            steady: canaries(STEADY).map(|at| all_told(at) == label(at, night)).collect(),
            fickle: canaries(FICKLE).map(|at| guess(at, night) == Some(label(at, night))).collect(),
            changes: canaries(FICKLE).filter(|_| night > 1).map(sees_change).collect(),
        });
    }
    Ok(results)
}

async fn listen(rig: &Rig, spy: MemberId) -> Result<Eavesdropper> {
    let shared = Arc::new(Mutex::new(Eavesdropper::new(rig.scene.labelled.len())));
    rig.train(spy, Box::new(shared.clone())).await?;
    Ok(shared.lock().unwrap_or_else(PoisonError::into_inner).clone())
}

impl Meddler for Arc<Mutex<Eavesdropper>> {
    fn receive(&mut self, positions: &[u32], gradients: &[u8]) {
        self.lock().unwrap_or_else(PoisonError::into_inner).receive(positions, gradients);
    }
}
