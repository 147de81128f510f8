//! One replay, for the demo: on a plain network in this process, and on a running cluster.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use charter::{CustomerId, Role, Row};
use cluster::blocking;
use local::LocalCluster;
use tokio::time::sleep;

use crate::{
    attack::{Arena, InProcess, Plot, REPLAY, Scene, Trained},
    client::{Answer, Client},
    liar::{Fib, Liar},
    rivals::{Ruling, TopLayer},
};

const POLL: Duration = Duration::from_millis(100);
const MAX_POLLS: usize = 600;

pub struct Replayed {
    pub attacker: String,
    /// The plain network's answer, before the replay and after.
    pub plain: [Ruling; 2],
    /// The cluster's, after.
    pub answer: Answer,
}

/// Has a member pass off its best customer as the worst of `declined` for whom that fools a plain network.
/// Its embedders are gone afterwards.
pub async fn replay_once(
    scene: Scene,
    declined: &[CustomerId],
    cluster: &mut LocalCluster,
    client: &Client,
) -> Result<Replayed> {
    let declined: Vec<_> = declined.iter().filter_map(|&customer| scene.roster.row(customer)).collect();
    let (attacker, roster) = (scene.charter.name(scene.outsider()).to_owned(), scene.roster.clone());
    let (target, donor, plain) = blocking(move || fool_a_plain_network(&scene, &declined)).await?;

    let mut liars = Vec::new();
    for node in
        cluster.nodes.clone().iter().filter(|node| node.member == attacker && node.role == Role::Embedder)
    {
        let liar = Liar::stand_before(cluster, &node.name).await?;
        liar.fib([(target, Fib::Borrowed(donor))]);
        liars.push(liar);
    }
    // Until the gateways have found its embedders again, the member is merely silent.
    for _ in 0..MAX_POLLS {
        let answer = client.score(roster.customer(target), false).await?;
        if answer.missing.is_empty() || !answer.alerts.is_empty() {
            return Ok(Replayed { attacker, plain, answer });
        }
        sleep(POLL).await;
    }
    bail!("{attacker}'s embedders did not come back")
}

fn fool_a_plain_network(scene: &Scene, targets: &[Row]) -> Result<(Row, Row, [Ruling; 2])> {
    let trained = Trained::honestly(scene, TopLayer::Plain);
    let plot = Plot { trained: &trained, attacker: scene.outsider(), targets, towards_decline: false };
    let after =
        InProcess.tell(&REPLAY, &plot, &(REPLAY.lie)(&plot))?.into_iter().flat_map(|(_, outcomes)| outcomes);
    let rulings = trained.answer(targets).into_iter().zip(after).map(|(was, is)| [was.ruling, is.ruling]);
    let flips = targets.iter().zip(rulings).filter(|(_, [was, is])| was.declines && !is.declines);
    let worst = flips.max_by(|(_, a), (_, b)| a[0].risk.total_cmp(&b[0].risk));
    let (&target, rulings) = worst.context("the replay flipped nobody; try more customers")?;
    Ok((target, plot.donors()[0], rulings))
}
