use std::iter::once;

use super::{Findings, total};
use crate::{
    attack::{ATTACKS, Attack, Collusion, Occasion, POLISHES, REPLAY, Route, Tally, Trial},
    privacy::{Guesses, bound},
    rivals::TopLayer,
};

type Count = fn(&Tally) -> u64;

/// What goes in each of the page's gaps.
pub fn all(findings: &Findings) -> Vec<(&'static str, String)> {
    let by_top = |count: Count| {
        let row = |attack: &Attack| {
            let chosen = |top, t: &Trial| (t.top, t.attack, t.sparing) == (top, attack.name, false);
            let cell = |top| share(total(findings.in_process(), |trial| chosen(top, trial)), count);
            once(attack.name.to_owned()).chain(TopLayer::ALL.map(cell)).collect()
        };
        table(once("attack").chain(TopLayer::ALL.map(TopLayer::name)), ATTACKS.iter().map(row))
    };
    let sparing: [(_, Count); 3] =
        [("flipped", |t| t.flipped), ("detected", |t| t.detected), ("framed", |t| t.framed)];
    let dissent: [(_, Count); 3] = [
        ("referred", |t| t.referred),
        ("against the attacker", |t| t.dissented),
        ("against an honest member", |t| t.dissent_framed),
    ];
    vec![
        ("totals", totals(findings)),
        ("quality", quality(findings)),
        ("flipped", by_top(|tally| tally.flipped)),
        ("referred", by_top(|tally| tally.referred)),
        ("lifted", by_top(|tally| tally.lifted)),
        ("detected", by_top(|tally| tally.detected)),
        ("sparing", on_tribunal(findings, true, sparing)),
        ("dissent", on_tribunal(findings, false, dissent)),
        ("framed", by_top(|tally| tally.framed)),
        ("by world", by_world(findings)),
        ("by attacker", by_attacker(findings)),
        ("updates", updates(findings)),
        ("anchored", anchored(findings)),
        ("cluster", cluster(findings)),
        ("labels", labels(findings)),
        ("nights", nights(findings)),
        ("features", features(findings)),
    ]
}

fn totals(findings: &Findings) -> String {
    let row = |level: &str, name: &str, tally: Tally| {
        let Tally { attacked, flipped, certified_flips, .. } = tally;
        vec![
            level.into(),
            name.into(),
            thousands(attacked),
            thousands(flipped),
            format!("**{certified_flips}**"),
        ]
    };
    let in_process = |top: TopLayer| {
        row(
            "one process",
            top.name(),
            total(findings.in_process(), |trial| trial.top == top && !trial.sparing),
        )
    };
    let cluster =
        [row("cluster", "Tribunal", total(&findings.cluster, |trial| trial.route == Route::Sealed))];
    let header = ["level", "top layer", "applications attacked", "flipped", "flipped and certified"];
    table(header, TopLayer::ALL.map(in_process).into_iter().chain(cluster))
}

fn quality(findings: &Findings) -> String {
    let rows = findings.worlds.iter().flat_map(|world| {
        let about = format!(
            "{}: {} customers, cut-off {}",
            world.name,
            thousands(world.customers as u64),
            world.cutoff
        );
        world.quality.iter().zip(once(about).chain(std::iter::repeat(String::new()))).map(|(q, about)| {
            let shares = [q.approved, q.certified, q.alerted].map(percent);
            [about, q.top.name().into(), format!("{:.3}", q.auc)].into_iter().chain(shares).collect()
        })
    });
    table(["world", "top layer", "AUC", "approved", "certified", "with an alert"], rows)
}

/// Flips of the plain network, then of Tribunal.
fn contrast(trials: &[Trial], chosen: impl Fn(&Trial) -> bool) -> String {
    let flips =
        |top| share(total(trials, |t| t.top == top && !t.sparing && chosen(t)), |tally| tally.flipped);
    format!("{} / {}", flips(TopLayer::Plain), flips(TopLayer::Tribunal))
}

fn by_world(findings: &Findings) -> String {
    let row = |attack: &Attack| {
        let cells =
            findings.worlds.iter().map(|world| contrast(&world.trials, |trial| trial.attack == attack.name));
        once(attack.name.to_owned()).chain(cells).collect()
    };
    table(once("attack").chain(findings.worlds.iter().map(|world| &*world.name)), ATTACKS.iter().map(row))
}

fn by_attacker(findings: &Findings) -> String {
    let mut attackers: Vec<_> = findings.in_process().map(|trial| &*trial.attacker).collect();
    attackers.sort_unstable();
    attackers.dedup();
    let row = |&attacker: &&str| {
        let chosen = |trial: &Trial| trial.attack == REPLAY.name && trial.attacker == attacker;
        once(attacker.to_owned())
            .chain(findings.worlds.iter().map(|world| contrast(&world.trials, chosen)))
            .collect()
    };
    table(once("attacker").chain(findings.worlds.iter().map(|world| &*world.name)), attackers.iter().map(row))
}

/// Some counts of each attack on Tribunal.
fn on_tribunal(findings: &Findings, sparing: bool, counts: [(&str, Count); 3]) -> String {
    let row = |attack: &Attack| {
        let chosen = |t: &Trial| (t.top, t.attack, t.sparing) == (TopLayer::Tribunal, attack.name, sparing);
        let tally = total(findings.in_process(), chosen);
        once(attack.name.to_owned()).chain(counts.map(|(_, count)| share(tally, count))).collect()
    };
    table(once("attack").chain(counts.map(|(name, _)| name)), ATTACKS.iter().map(row))
}

fn updates(findings: &Findings) -> String {
    let counts: [Count; 3] = [|t| t.flipped, |t| t.detected, |t| t.framed];
    let occasions = [(Occasion::Update, "known"), (Occasion::NewCustomer, "new")];
    let rows = occasions.into_iter().flat_map(|(occasion, customer)| {
        POLISHES.iter().map(move |attack| {
            let all = findings.worlds.iter().flat_map(|world| &world.polishings);
            let tally: Tally =
                all.filter(|it| (it.occasion, it.attack) == (occasion, attack.name)).map(|it| it.tally).sum();
            let about = [
                customer.into(),
                attack.name.into(),
                thousands(tally.attacked),
                tally.certified_flips.to_string(),
            ];
            about.into_iter().chain(counts.map(|count| share(tally, count))).collect()
        })
    });
    table(["customer", "attack", "attacked", "certified flips", "flipped", "detected", "framed"], rows)
}

fn anchored(findings: &Findings) -> String {
    let row = |attack: &Attack, liars: usize| {
        let all = findings.worlds.iter().flat_map(|world| &world.collusions);
        let chosen = all.filter(|it| (it.attack, it.liars.len()) == (attack.name, liars));
        let counts: [fn(&Collusion) -> u64; 4] =
            [|it| it.attacked, |it| it.flipped, |it| it.claimed, |it| it.broken];
        let sums = counts.map(|count| thousands(chosen.clone().map(count).sum()));
        [attack.name.into(), liars.to_string()].into_iter().chain(sums).collect()
    };
    let rows =
        ATTACKS.iter().filter(|attack| !attack.outage).flat_map(|attack| [row(attack, 1), row(attack, 2)]);
    table(["attack", "liars", "attacked", "flipped", "said to hold", "said to hold, and flipped"], rows)
}

fn cluster(findings: &Findings) -> String {
    let counts: [Count; 5] = [|t| t.flipped, |t| t.referred, |t| t.lifted, |t| t.detected, |t| t.framed];
    let routes = [(Route::Silence, "by silence"), (Route::Sealed, "sealed")];
    let rows = routes.into_iter().flat_map(|(route, how)| {
        ATTACKS.iter().filter_map(move |attack| {
            let tally = total(&findings.cluster, |trial| (trial.route, trial.attack) == (route, attack.name));
            let about = [
                attack.name.into(),
                how.into(),
                thousands(tally.attacked),
                tally.certified_flips.to_string(),
            ];
            (tally.attacked > 0)
                .then(|| about.into_iter().chain(counts.map(|count| share(tally, count))).collect())
        })
    });
    table(
        [
            "attack",
            "told",
            "attacked",
            "certified flips",
            "flipped",
            "referred",
            "lifted",
            "detected",
            "framed",
        ],
        rows,
    )
}

fn labels(findings: &Findings) -> String {
    let rows = findings.worlds.iter().flat_map(|world| {
        world.labels.iter().map(|leak| {
            let aucs = [leak.model_auc, leak.direction_auc, leak.norm_auc, leak.combined_auc]
                .map(|auc| format!("{auc:.3}"));
            let canaries = [accuracy(leak.canaries), percent(bound(leak.epsilon))];
            [world.name.clone(), leak.epsilon.to_string()].into_iter().chain(aucs).chain(canaries).collect()
        })
    });
    table(["world", "ε", "model's AUC", "direction", "norm", "both", "canaries guessed", "bound"], rows)
}

fn nights(findings: &Findings) -> String {
    let rows = findings.nights.iter().map(|night| {
        let guesses = [night.steady, night.fickle, night.changes].map(accuracy);
        let about = [night.epsilon.to_string(), night.night.to_string()];
        about.into_iter().chain(guesses).chain([percent(bound(night.epsilon))]).collect()
    });
    table(
        [
            "ε",
            "night",
            "steady labels, from all nights",
            "tonight's new labels",
            "whether they changed",
            "bound",
        ],
        rows,
    )
}

fn features(findings: &Findings) -> String {
    let rows = findings.worlds.iter().map(|world| {
        let leaks = world
            .features
            .iter()
            .map(|leak| format!("{} {:.2} ({:.2})", leak.member, leak.mean_r2, leak.best_r2));
        vec![world.name.clone(), leaks.collect::<Vec<_>>().join(", ")]
    });
    table(["world", "mean R² of each member's inputs (and the best)"], rows)
}

fn table<'a>(header: impl IntoIterator<Item = &'a str>, rows: impl Iterator<Item = Vec<String>>) -> String {
    let header: Vec<_> = header.into_iter().map(str::to_owned).collect();
    let rule = format!("{}|\n", "|---".repeat(header.len()));
    let line = |cells: Vec<String>| format!("| {} |\n", cells.join(" | "));
    [line(header), rule].into_iter().chain(rows.map(line)).collect()
}

fn share(tally: Tally, count: Count) -> String {
    percent(tally.share(count(&tally)))
}

/// Only none reads 0, and only all reads 100%.
fn percent(share: f64) -> String {
    match share {
        _ if share.is_nan() => "–".into(),
        0.0 => "0".into(),
        1.0 => "100%".into(),
        _ => format!("{:.1}%", (100.0 * share).clamp(0.1, 99.9)),
    }
}

fn accuracy(guesses: Guesses) -> String {
    match guesses.made {
        0 => "–".into(),
        made => format!("{} of {}", percent(guesses.accuracy()), thousands(made as u64)),
    }
}

fn thousands(count: u64) -> String {
    if count < 1000 { count.to_string() } else { format!("{},{:03}", thousands(count / 1000), count % 1000) }
}
