//! Every field of a decision comes back from its file, and from an export.

use arrow_json::{WriterBuilder, writer::JsonArray};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;

/// Each field changes with a period of its own. Also returns what a reader should find.
fn varied(nth: usize, words: &[String]) -> (Decision<'_>, Value) {
    let sometimes = |period: usize| nth % period == 1;
    let set =
        |period: usize| MemberSet::from_bits(if sometimes(period) { (nth / period % 8) as u8 } else { 0 });
    let members = if sometimes(41) { ["bank", "payroll", "rétail"] } else { ["bank", "insurer", "telecom"] };
    let names = |set: MemberSet| Vec::from_iter(set.iter().map(|member| members[member.index()]));
    let fields = [("amount", nth as f64), ("term", -0.5)];
    let fields = &fields[..nth % 3];
    let risk = 1.0 / (nth + 3) as f64;
    let (prediction, predicted) =
        [(Prediction::Approve, "approve"), (Prediction::Decline, "decline")][nth / 3 % 2];
    let offer = Offer { risk: risk / 3.0, limit: (nth % 3) as f64 / 2.0 };
    let outcome = Outcome {
        status: Status::ALL[nth / 5 % 4],
        prediction,
        risk,
        risk_bounds: [risk / 2.0, risk * 2.0],
        could_flip: set(2),
        holds_against: sometimes(3).then_some((nth % 8) as u8),
        advice: Advice { offer, action: Action::ALL[nth / 7 % 4], within_grace: sometimes(13) },
    };
    // The first page has no reason, and so nothing from a dictionary.
    let outcome = Some(outcome).filter(|_| nth < 5000 || !sometimes(11));
    let alerts = Alerts {
        replay: set(17),
        anomaly: set(19),
        no_record: sometimes(23),
        withdrawn: set(23),
        unknown_to: set(3),
        incomplete: sometimes(29),
        out_of_range: sometimes(31),
    };
    let decision = Decision {
        customer_id: &words[nth % words.len()],
        application_id: sometimes(2).then(|| &words[nth / 2 % words.len()][1..]),
        token: &words[nth / 20 % words.len()],
        application: fields.iter().copied().collect(),
        cutoff: sometimes(5).then_some(risk / 5.0),
        product: sometimes(3).then_some(["card", "auto"][nth % 2]),
        is_products_cutoff: sometimes(3) && sometimes(5),
        version: Version(nth as u64 / 1000),
        revision: Revision(u64::MAX >> (nth % 64)),
        members: members.into_iter().filter(|_| sometimes(41)).collect(),
        outcome: outcome.ok_or("too few members"),
        missing: set(7),
        alerts,
        contributions: &[0, 0xc1, 0xff][..nth % 4],
        positions: (0..nth % 9)
            .map(|member| (nth >> member & 1 == 1).then_some((nth << member) as u64))
            .collect(),
        positions_are_cursors: sometimes(37),
    };
    let of_kind =
        |(kind, set)| names(set).into_iter().map(move |member| json!({"member": member, "kind": kind}));
    let named =
        [("replay", set(17)), ("anomaly", set(19)), ("no_record", set(23))].into_iter().flat_map(of_kind);
    let nameless = [
        ("no_record", sometimes(23) && set(23).is_empty()),
        ("incomplete", sometimes(29)),
        ("anomaly", sometimes(31)),
    ];
    let nameless =
        nameless.into_iter().filter(|it| it.1).map(|(kind, _)| json!({"member": null, "kind": kind}));
    let holds_against = outcome.and_then(|it| it.holds_against);
    let row = json!({
        "sequence": nth,
        "token": decision.token,
        "application_id": decision.application_id,
        "customer_id": decision.customer_id,
        "application": fields.first().map(|_| Value::from_iter(fields.iter().copied())),
        "version": decision.version,
        "revision": decision.revision,
        "status": outcome.map_or("refused", |it| it.status.name()),
        "prediction": outcome.map(|_| predicted),
        "action": outcome.map_or("refer", |it| it.advice.action.name()),
        "risk": outcome.map(|it| it.risk),
        "risk_bounds": outcome.map(|it| it.risk_bounds),
        "offer": outcome.map(|_| json!({"risk": offer.risk, "limit": offer.limit})),
        "could_flip": outcome.map(|it| names(it.could_flip)).unwrap_or_default(),
        "missing": names(decision.missing),
        "within_grace": outcome.is_some_and(|it| it.advice.within_grace),
        "alerts": Vec::from_iter(named.chain(nameless)),
        "reason": decision.outcome.err(),
        "positions": decision.positions[..],
        "contributions": "00c1ff"[..nth % 4 * 2],
        "positions_are_cursors": decision.positions_are_cursors,
        "holds_against": holds_against,
        "unknown_to": holds_against.map(|_| names(alerts.unknown_to)),
        "cutoff": decision.cutoff,
        "product": decision.product,
        "is_products_cutoff": decision.product.map(|_| decision.is_products_cutoff),
    });
    (decision, row)
}

#[tokio::test]
async fn every_field_comes_back_from_small_and_large_files_and_from_their_export() {
    let words = Vec::from_iter((1..=300).map(|length| "w".repeat(length)));
    let (decisions, expected): (Vec<_>, Vec<_>) = (0..8400).map(|nth| varied(nth, &words)).unzip();
    let site = Site::new();
    let log = site.start(&[]).await;
    for file in [0..1, 1..100, 100..8393, 8393..8400] {
        log.record(decisions[file].iter().cloned()).await.unwrap();
    }
    stop(log).await;

    let (printed, gaps) = site.search(Search::default()).await;
    assert_eq!((printed.len(), gaps), (expected.len(), vec![]));
    for (printed, expected) in printed.iter().zip(expected) {
        let mut printed = printed.as_object().unwrap().clone();
        ["time", "gateway", "stream", "decision_id"]
            .iter()
            .for_each(|&name| _ = printed.remove(name).unwrap());
        assert_eq!(Value::from(printed), expected);
    }

    let mut file = Vec::new();
    Search::default().export(&site.store, &mut file).await.unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(bytes::Bytes::from(file)).unwrap();
    assert_eq!(reader.metadata().num_row_groups(), 3, "the large file is copied, between the small ones");
    let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, JsonArray>(Vec::new());
    reader.build().unwrap().for_each(|table| writer.write(&table.unwrap()).unwrap());
    writer.finish().unwrap();
    assert!(serde_json::from_slice::<Vec<Value>>(&writer.into_inner()).unwrap() == printed);
}
