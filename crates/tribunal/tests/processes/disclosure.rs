//! What the bank holds of a member's columns, and what the member can see of that.

use std::{collections::BTreeSet, fs};

use arrow_array::{RecordBatch, cast::AsArray, types::Float32Type};
use charter::MemberId;
use commit::Job;
use data::synth;
use lab::{
    attack::live::Rig,
    privacy::hijack::{Hijack, Way},
};
use member::disclosure::Report;
use parquet::arrow::{ArrowWriter, arrow_reader::ParquetRecordBatchReaderBuilder};

use crate::support::*;

#[tokio::test]
async fn a_member_sees_that_a_column_has_leaked() {
    let _turn = turn().await;
    let world = synth::Settings { customers: 12_000, features: 100, categories: 0.0, ..Default::default() };
    let rig = Rig::up_with(PROGRAM.as_ref(), world, |_| ()).await.unwrap();
    let config = &rig.cluster.node("insurer-trainer-0").unwrap().config;
    let ask = || tribunal(&["disclosure", "--json", "--config", text(config)]);
    let report = async || serde_json::from_str::<Report>(&success(ask().await)).unwrap();
    assert_fails_naming(ask().await, &["no version yet"]);

    rig.run(Job::Train { epochs: None }).await.unwrap();
    rig.run(Job::Refresh).await.unwrap();
    let honest = report().await;
    let (column, &least) = honest.exposure.iter().min_by(|(_, a), (_, b)| a.total_cmp(b)).unwrap();
    assert!(honest.trainings == 1 && least < 0.2 && !honest.should_grade, "{honest}");

    let hijack = Hijack { member: MemberId(1), column: column.clone(), way: Way::AtOnce };
    assert!(hijack.run(&rig).await.unwrap() > 0.9);
    let hijacked = report().await;
    assert!(
        hijacked.trainings == 2 && hijacked.exposure[column] > 0.9 && hijacked.should_grade,
        "{hijacked}"
    );
}

#[tokio::test]
async fn contributions_are_the_values_that_answers_are_made_from() {
    let consortium = Consortium::without_standbys().await;
    let out = consortium.cluster.dir.join("held.parquet");
    let export =
        |member: &str| consortium.command(&["contributions", "--member", member, "--out", text(&out)]);
    assert_fails_naming(export("telecom").await, &["no version is served"]);
    consortium.train().await;
    assert_fails_naming(export("nobody").await, &["nobody is not a member"]);

    let (operator, mut tables) = (consortium.operator(), Vec::new());
    for member in &operator.charter.members {
        success(export(&member.name).await);
        let file = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(&out).unwrap()).unwrap();
        tables.push(file.with_batch_size(1 << 20).build().unwrap().next().unwrap().unwrap());
    }
    let ids = tables[0]["customer_id"].as_string::<i32>().iter().flatten();
    let customers: Vec<_> = ids.map(|id| id.parse().unwrap()).collect();
    assert_eq!(BTreeSet::from_iter(&customers), BTreeSet::from_iter(&consortium.customers()));

    let heads = operator.heads(None).await.unwrap();
    let heads = model::Heads::from_bytes(&model::Layout::of(&operator.charter), &heads).unwrap();
    for (row, answer) in consortium.client().score_all(&customers, true).await.unwrap().iter().enumerate() {
        let byte = |values: &arrow_array::ArrayRef| {
            (values.as_primitive::<Float32Type>().value(row) * 127.0).round() as i8 as u8
        };
        let held: Vec<Vec<u8>> =
            tables.iter().map(|table| table.columns()[1..].iter().map(byte).collect()).collect();
        let mut risks = [0.0; 11];
        heads.customer_risks(&held.iter().map(Vec::as_slice).collect::<Vec<_>>(), &[], &mut risks);
        assert!(
            answer.panels.iter().flatten().map(|panel| panel.risk).eq(risks.map(f64::from)),
            "{answer:?}"
        );
    }
}

#[tokio::test]
async fn a_column_that_stays_while_the_others_move_shows_more_with_each_refresh() {
    const NIGHTS: usize = 5;
    let world = synth::Settings { features: 30, categories: 0.0, absent: 0.0, ..small_world() };
    let consortium =
        Consortium::under(world, &[crate::anchored::ANCHORED, "privacy.label_epsilon = 4"]).await;
    consortium.train().await;
    let (config, file) = (consortium.nodes("telecom-trainer").remove(0).config, consortium.file("telecom"));
    let report = async || {
        let printed = success(tribunal(&["disclosure", "--json", "--config", text(&config)]).await);
        serde_json::from_str::<Report>(&printed).unwrap()
    };
    let first = report().await;
    let (steady, &before) = first.exposure.iter().max_by(|(_, a), (_, b)| a.total_cmp(b)).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert!((report().await.exposure[steady] - before).abs() < 1e-6, "the same seal tells nothing new");

    let table = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(&file).unwrap()).unwrap();
    let table = table.with_batch_size(1 << 20).build().unwrap().next().unwrap().unwrap();
    for night in 1..=NIGHTS {
        // In every other column, each customer takes the cell of one further down.
        let moved = table.schema_ref().fields().iter().zip(table.columns()).map(|(field, column)| {
            let stays = [steady, "customer_id"].contains(&field.name().as_str());
            column.slice(if stays { 0 } else { night }, table.num_rows() - NIGHTS)
        });
        let moved = RecordBatch::try_new(table.schema(), moved.collect()).unwrap();
        let mut writer =
            ArrowWriter::try_new(fs::File::create(&file).unwrap(), table.schema(), None).unwrap();
        writer.write(&moved).unwrap();
        writer.close().unwrap();
        success(consortium.command(&["refresh", "--accept-data-change", "telecom"]).await);
    }
    let last = report().await;
    assert!(last.trainings == 1 && last.exposure[steady] > before + 0.1, "{first}{last}");
}
