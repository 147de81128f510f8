//! What a lender may say of refitted heads: which way the risk moves, and that it reads as a probability.

use charter::{Charter, Disclosure, MemberId, TopLayer};
use model::{Applications, Heads, Layer, Layout, Levels, Outcomes, WeightsError, slopes, verdict::PanelRule};

use crate::{MODES, charter_of, noise, slices};

const MEMBERS: usize = 5;
const TOWERS: usize = 7;
const PANELS: usize = 11;
/// The bytes of a member's sealed scores are about this far apart.
const LEVEL: i8 = 18;

fn charter(disclosure: Disclosure, risk_rises_with: &[&str]) -> Charter {
    let mut charter = charter_of(MEMBERS, disclosure);
    charter.learning.embedding_width = 1;
    charter.application = vec!["amount".into(), "term".into()];
    charter.risk_rises_with = risk_rises_with.iter().map(|&field| field.into()).collect();
    charter
}

/// Some customers, of whom each member has a score that its towers report a little differently.
struct World {
    customers: Vec<u64>,
    embeddings: Vec<Vec<u8>>,
    /// An amount and a term for each.
    terms: Vec<f64>,
    log_odds: Vec<f32>,
    defaulted: Vec<bool>,
}

impl World {
    /// `truth` gives the log-odds, from the members' scores and the amount, which all lie between -1 and 1.
    fn new(rows: impl Iterator<Item = usize>, truth: impl Fn([f32; MEMBERS], f32) -> f32) -> Self {
        let rows: Vec<_> = rows.collect();
        let scores = |row| std::array::from_fn(|member| noise(row, member, 99));
        let sealed = |member: usize| {
            let value = |row, tower| 0.3 * noise(row, member, 99) + 0.05 * noise(row, member, tower);
            rows.iter()
                .flat_map(|&row| (0..TOWERS).map(move |it| (127.0 * value(row, it)) as i8 as u8))
                .collect()
        };
        let log_odds: Vec<_> = rows.iter().map(|&row| truth(scores(row), noise(row, 9, 0))).collect();
        let defaults = |(&row, z): (&usize, &f32)| (noise(row, 9, 2) + 1.0) / 2.0 < 1.0 / (1.0 + (-z).exp());
        Self {
            customers: rows.iter().map(|&row| row as u64).collect(),
            embeddings: (0..MEMBERS).map(sealed).collect(),
            terms: rows.iter().flat_map(|&row| [0, 1].map(|field| noise(row, 9, field).into())).collect(),
            defaulted: rows.iter().zip(&log_odds).map(defaults).collect(),
            log_odds,
        }
    }

    fn refit(&self, charter: &Charter, heads: Heads) -> Heads {
        let outcomes = Outcomes {
            customers: &self.customers,
            embeddings: &slices(&self.embeddings),
            applications: Applications { fields: &charter.application, values: &self.terms },
            defaulted: &self.defaulted,
        };
        Heads::from_bytes(&Layout::of(charter), &heads.refit(outcomes, 1).to_bytes()).unwrap()
    }

    fn fit(&self, charter: &Charter) -> Heads {
        self.refit(charter, Heads::seeded(&Layout::of(charter), 1))
    }

    fn said(&self, row: usize) -> Vec<&[u8]> {
        self.embeddings.iter().map(|member| &member[row * TOWERS..][..TOWERS]).collect()
    }

    fn risks(&self, heads: &Heads, row: usize) -> [f32; PANELS] {
        risks(heads, &self.said(row), &self.terms[2 * row..][..2])
    }
}

fn risks(heads: &Heads, said: &[&[u8]], terms: &[f64]) -> [f32; PANELS] {
    let mut risks = [0.0; PANELS];
    heads.customer_risks(said, terms, &mut risks);
    risks
}

fn log_odds(risk: f32) -> f32 {
    (risk / (1.0 - risk)).ln()
}

/// The risk rises with every member's score, and the amount tells nothing.
fn plain(scores: [f32; MEMBERS], _: f32) -> f32 {
    0.8 * scores.iter().sum::<f32>() - 1.5
}

/// The largest loans went to the safest customers, and two members' scores mislead.
fn perverse([a, b, c, d, e]: [f32; MEMBERS], amount: f32) -> f32 {
    a + b + c - d - 2.0 * e * e - 3.0 * (amount - 0.2) * (amount - 0.2)
}

fn never_falls(risks: impl Iterator<Item = [f32; PANELS]>) -> bool {
    risks.is_sorted_by(|before, after| before.iter().zip(after).all(|(before, after)| before <= after))
}

#[test]
fn a_larger_loan_never_lowers_a_risk_if_the_charter_says_so() {
    let world = World::new(0..20_000, perverse);
    let rises = |heads: &Heads, row: usize| {
        // Some amounts are as close as two numbers can be.
        let amounts = (-110..110).flat_map(|step| [step as f32 / 100.0, (step as f32 / 100.0).next_up()]);
        never_falls(amounts.map(|it| risks(heads, &world.said(row), &[it.into(), world.terms[2 * row + 1]])))
    };
    for disclosure in MODES {
        let (free, bound) = (charter(disclosure, &[]), charter(disclosure, &["amount"]));
        let (free_heads, heads) = (world.fit(&free), world.fit(&bound));
        assert!(!rises(&free_heads, 0) && (0..200).all(|row| rises(&heads, row)));
        let amount_adds = |amount| risks(&heads, &world.said(0), &[amount, 0.0])[PANELS - 1];
        assert!(amount_adds(0.0) > 2.0 * amount_adds(-1.0), "the risk must still rise where it truly does");

        let after_amendment = Heads::from_bytes(&Layout::of(&bound), &free_heads.to_bytes());
        assert!(matches!(after_amendment, Err(WeightsError::NotMonotone)));
    }
}

#[test]
fn a_worse_score_never_lowers_a_risk() {
    let world = World::new(0..20_000, perverse);
    let heads = world.fit(&charter(Disclosure::Scores, &[]));
    for (row, member) in (0..100).flat_map(|row| (0..MEMBERS).map(move |member| (row, member))) {
        let with_score = |score: i8| {
            let (mut said, scores) = (world.said(row), [score as u8; TOWERS]);
            said[member] = &scores;
            risks(&heads, &said, &world.terms[2 * row..][..2])
        };
        assert!(never_falls((i8::MIN..=i8::MAX).map(with_score)), "member {member} on row {row}");
    }
}

#[test]
fn a_member_counts_against_a_customer_just_when_its_own_scores_say_so() {
    let (charter, world) = (charter(Disclosure::Scores, &[]), World::new(0..5000, plain));
    let (heads, rule) = (world.fit(&charter), PanelRule::new(charter.everyone(), charter.cutoff));
    for row in 0..2000 {
        let (said, risk) = (world.said(row), rule.full(&world.risks(&heads, row)).risk);
        let drivers = heads.drivers(&said, &world.terms[2 * row..][..2], risk);
        for &(member, driver) in &drivers.log_odds {
            let own = slopes::push(heads.slopes(member), heads.typical(member), said[member.index()]);
            assert!(driver * f64::from(own) > 0.0 || own.abs() < 1e-4, "{own} and {drivers:?}");
        }
        let sum: f64 = drivers.log_odds.iter().map(|(_, driver)| driver).chain(&drivers.fields).sum();
        assert!((log_odds(drivers.base_risk as f32) + sum as f32 - log_odds(risk as f32)).abs() < 1e-4);
    }
    let mut said = world.said(0);
    said[3] = &[(5 * LEVEL) as u8; TOWERS];
    assert_eq!(heads.drivers(&said, &[0.0; 2], 0.3).log_odds[0].0, MemberId(3));
}

#[test]
fn a_small_table_gives_risks_that_are_not_flat_and_that_idle_terms_hardly_move() {
    let (charter, applicants) = (charter(Disclosure::Scores, &[]), World::new(0..2000, plain));
    for first in [10_000, 20_000, 30_000] {
        let heads = World::new(first..first + 1000, plain).fit(&charter);
        let bench =
            |row: usize, terms: &[f64]| log_odds(risks(&heads, &applicants.said(row), terms)[PANELS - 1]);
        let deviation = |values: Vec<f32>| {
            let mean = values.iter().sum::<f32>() / values.len() as f32;
            (values.iter().map(|value| (value - mean).powi(2)).sum::<f32>() / values.len() as f32).sqrt()
        };
        let of_scores = deviation((0..2000).map(|row| bench(row, &[0.0; 2])).collect());
        let of_terms = deviation(applicants.terms.chunks(2).map(|terms| bench(0, terms)).collect());
        let of_truth = deviation(applicants.log_odds.clone());
        assert!(
            of_scores > 0.6 * of_truth && of_terms < 0.2 * of_scores,
            "{of_scores} {of_terms} {of_truth}"
        );
    }
}

#[test]
fn a_refit_changes_nothing_on_the_same_labels_and_little_on_a_few_more() {
    let (last_night, tonight) =
        (World::new((0..20_000).filter(|row| row % 1000 > 0), plain), World::new(0..20_000, plain));
    for charter in MODES.map(|disclosure| charter(disclosure, &[])) {
        let before = last_night.fit(&charter);
        assert!(last_night.refit(&charter, before.clone()).to_bytes() == before.to_bytes());
        let after = tonight.refit(&charter, before.clone());
        let votes = |heads, row| tonight.risks(heads, row).map(|risk| f64::from(risk) > charter.cutoff);
        let unanimous = |heads, row| [false, true].map(|vote| votes(heads, row) == [vote; PANELS]);
        let moved = (0..20_000).filter(|&row| unanimous(&before, row) != unanimous(&after, row)).count();
        assert!(moved < 100, "{moved}");
    }
}

#[test]
fn the_anchored_layer_keeps_a_larger_loan_riskier_and_its_drivers_agree_with_the_members() {
    let mut world = World::new(0..20_000, perverse);
    for (member, sealed) in world.embeddings.iter_mut().enumerate() {
        let towers = if member == 0 { MEMBERS } else { 1 };
        *sealed = sealed.chunks(TOWERS).flat_map(|row| &row[..towers]).copied().collect();
    }
    let said =
        |row| Vec::from_iter(world.embeddings.iter().flat_map(|it| it.chunks(it.len() / 20_000).nth(row)));
    for disclosure in MODES {
        let charter = Charter { top_layer: TopLayer::Anchored, ..charter(disclosure, &["amount"]) };
        let (heads, layer) = (world.fit(&charter), Layer::of(&charter));
        for said in (0..200).map(said) {
            let risk = |terms: &[f64]| layer.full(&layer.outputs(&heads, &said, terms, 1)).risk;
            let risks = Vec::from_iter((-110..110).map(|step| risk(&[f64::from(step) / 100.0, 0.3])));
            assert!(risks.is_sorted() && risks[0] < risks[110]);

            let terms = [-0.5, 0.3];
            let drivers = layer.drivers(&heads, &said, &terms, risk(&terms));
            let sum: f64 = drivers.log_odds.iter().map(|(_, driver)| driver).chain(&drivers.fields).sum();
            let exactly = |risk: f64| (risk / (1.0 - risk)).ln();
            assert!((exactly(drivers.base_risk) + sum - exactly(risk(&terms))).abs() < 1e-9);
            for &(member, driver) in drivers.log_odds.iter().filter(|(member, _)| *member != charter.bank()) {
                let level = heads.layout().sealed_levels(member).nearest(said[member.index()][0]);
                let own = slopes::push(heads.slopes(member), heads.typical(member), &[level]);
                assert!(
                    driver.abs() <= 0.7
                        && (disclosure == Disclosure::Rich
                            || level == Levels::NO_RECORD
                            || driver * f64::from(own) >= 0.0)
                );
            }
        }
        let under_panels = Layout::of(&Charter { top_layer: TopLayer::Panels, ..charter });
        assert!(matches!(Heads::from_bytes(&under_panels, &heads.to_bytes()), Err(WeightsError::OtherLayer)));
    }
}

#[test]
fn under_the_anchored_layer_the_bank_counts_against_a_customer_just_when_its_own_score_says_so() {
    // The members see much the same, so the bank's values forecast theirs, and move their terms.
    let mut world = World::new(0..20_000, |[a, b, c, d, e], _| 2.0 * a + b + c + d + e - 1.5);
    let value = |member: usize, row: usize| world.embeddings[member][row * TOWERS] as i8;
    let of_others = |row| (1..MEMBERS).map(move |member| (value(member, row) + value(0, row)) as u8);
    let rows = Vec::from_iter((0..20_000).map(|row| {
        let forecasts = of_others(row).map(|it| (it as i8 / 2 + value(0, row) / 2) as u8);
        let bank = Vec::from_iter(
            [(value(0, row) / 2 + (20.0 * noise(row, 7, 7)) as i8) as u8].into_iter().chain(forecasts),
        );
        Vec::from_iter([bank].into_iter().chain(of_others(row).map(|it| vec![it])))
    }));
    world.embeddings =
        (0..MEMBERS).map(|member| rows.iter().flat_map(|it| it[member].clone()).collect()).collect();
    let charter = Charter { top_layer: TopLayer::Anchored, ..charter(Disclosure::Scores, &[]) };
    let (heads, layer, bank) = (world.fit(&charter), Layer::of(&charter), charter.bank());
    let exactly = |risk: f64| (risk / (1.0 - risk)).ln();
    let (mut adverse, mut turned) = (0, 0);
    for row in &rows[..2000] {
        let (said, terms) = (slices(row), [0.2, -0.4]);
        let risk = layer.full(&layer.outputs(&heads, &said, &terms, 1)).risk;
        let drivers = layer.drivers(&heads, &said, &terms, risk);
        let sum: f64 = drivers.log_odds.iter().map(|(_, driver)| driver).chain(&drivers.fields).sum();
        assert!((exactly(drivers.base_risk) + sum - exactly(risk)).abs() < 1e-9);
        for &(member, driver) in &drivers.log_odds {
            let levels = heads.layout().sealed_levels(member);
            let sealed = Vec::from_iter(said[member.index()].iter().map(|&it| levels.nearest(it)));
            let own = f64::from(slopes::push(heads.slopes(member), heads.typical(member), &sealed));
            let has_no_record = member != bank && sealed[0] == Levels::NO_RECORD;
            assert!(has_no_record || driver * own >= 0.0, "{member:?} finds {own}, beside {drivers:?}");
            assert!(member == bank || driver.abs() <= 0.7);
            let former = layer.former_drivers(&heads, &said, &terms).unwrap().log_odds;
            turned += usize::from(member == bank && former.iter().any(|it| it.0 == bank && it.1 * own < 0.0));
            adverse += usize::from(member == bank && driver > 0.0);
        }
    }
    assert!(adverse > 500, "{adverse}");
    assert!(turned > 0, "the bank's forecasts must turn some customer's sign");
}

#[test]
fn an_applicant_gets_the_same_bits_in_any_company_as_alone() {
    const ROWS: usize = 83;
    for (members, disclosure, fields) in
        [(5, MODES[0], 0), (5, MODES[0], 2), (3, MODES[1], 1), (8, MODES[1], 2)]
    {
        for top_layer in [TopLayer::Panels, TopLayer::Anchored] {
            let application = ["amount", "term"][..fields].iter().map(|&field| field.into()).collect();
            let charter = Charter { top_layer, application, ..charter_of(members, disclosure) };
            let (layout, layer) = (Layout::of(&charter), Layer::of(&charter));
            let mut world = World::new(0..ROWS, plain);
            let any_bytes = |member: MemberId| {
                let bytes = 0..ROWS * layout.embedding_bytes(member);
                bytes.map(|at| (129.0 * noise(at, member.index(), 0)) as i8 as u8).collect()
            };
            world.embeddings = charter.everyone().iter().map(any_bytes).collect();
            world.terms.truncate(ROWS * fields);
            world.terms.iter_mut().step_by(7).for_each(|term| *term = f64::NAN);
            let outcomes = Outcomes {
                customers: &world.customers,
                embeddings: &slices(&world.embeddings),
                applications: Applications { fields: &charter.application, values: &world.terms },
                defaulted: &world.defaulted,
            };
            let heads = Heads::seeded(&layout, 1).refit(outcomes, 1);

            let alone = layer.outputs(&heads, &slices(&world.embeddings), &world.terms, ROWS);
            let said = |row| world.embeddings.iter().flat_map(move |it| it.chunks(it.len() / ROWS).nth(row));
            for rows in [1, 16, 17, ROWS] {
                let contributions = Vec::from_iter((0..rows).flat_map(said)).concat();
                let mut together = vec![0.0; rows * layer.width()];
                layer.write_all_outputs(&heads, &contributions, &world.terms[..rows * fields], &mut together);
                assert!(together.iter().zip(&alone).all(|(a, b)| a.to_bits() == b.to_bits()), "{charter:?}");

                let odd = [f32::NAN, 0.0, 1.0, f32::INFINITY].into_iter().cycle();
                together.iter_mut().step_by(31).zip(odd).for_each(|(output, odd)| *output = odd);
                let mut weighed = Vec::new();
                layer.weigh_all(&together, &mut weighed);
                assert_eq!(weighed, Vec::from_iter(together.chunks(layer.width()).map(|it| layer.weigh(it))));
            }
        }
    }
}
