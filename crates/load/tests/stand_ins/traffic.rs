use std::{fs, thread, time::Duration};

use charter::CustomerId;
use client::{Gateways, Http};
use load::{ByStatus, Keys, Line, Load, Report, Traffic};

use crate::gateway::{Gateway, Health, gateways};

/// 200 requests a second, for a hundred customers in turn.
fn load(gateways: Gateways, seconds: f64) -> Load {
    let customers = (0..100).map(CustomerId::from).collect();
    let traffic = Traffic::Rate { per_second: 200.0, seconds, keys: Keys::Unique, customers, seed: 1 };
    Load { gateways, traffic, history: None, explain: false, threads: Some(2) }
}

fn run(load: Load, meanwhile: impl FnOnce()) -> (Report, Vec<Line>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load = Load { history: Some(file.path().into()), ..load };
    let running = thread::spawn(|| load.run().unwrap());
    meanwhile();
    let report = running.join().unwrap();
    let history = fs::read_to_string(file.path()).unwrap();
    (report, history.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

/// What healthy gateways make of this many hundred requests.
fn healthy(hundreds: u64) -> ByStatus {
    let tenth = 10 * hundreds;
    ByStatus {
        anchored: 0,
        certified: 6 * tenth,
        flagged: tenth,
        degraded: tenth,
        refused: 2 * tenth,
        unanswered: 0,
    }
}

fn wait_for_requests(gateway: &Gateway, count: u64) {
    for _ in 0..10_000 {
        if gateway.requests() >= count {
            return;
        }
        thread::sleep(Duration::from_millis(2));
    }
    panic!("only {} of {count} requests came", gateway.requests());
}

#[test]
fn every_request_is_accounted_for_and_refusals_are_not_retried() {
    let [a, b] = [Health::Well; 2].map(Gateway::start);
    let (report, history) = run(load(gateways(&[&a, &b]), 1.0), || ());
    assert_eq!((report.sent, report.by_status, report.retries), (200, healthy(2), 0));
    assert!(a.requests() > 40 && b.requests() > 40);
    assert_eq!(history.len(), 200);
    for line in history {
        assert!(line.due <= line.sent && line.sent < line.received);
        assert_eq!(line.parsed_answer().unwrap().unwrap().customer_id, line.customer_id);
    }
}

#[test]
fn a_stall_is_charged_to_every_request_that_fell_due_in_it() {
    let gateway = Gateway::start(Health::Well);
    let (report, history) = run(load(gateways(&[&gateway]), 2.0), || {
        wait_for_requests(&gateway, 10);
        gateway.set(Health::Paused);
        // An open loop keeps sending. These take a second to fall due.
        wait_for_requests(&gateway, gateway.requests() + 200);
        gateway.set(Health::Well);
    });
    assert_eq!(report.by_status, healthy(4));
    assert!(history.iter().filter(|line| line.received - line.due > 0.3).count() > 80);
    assert!(report.p99_ms > 600.0 && report.on_time < 220, "{report}");
}

#[test]
fn killing_a_gateway_loses_nothing() {
    let [doomed, other] = [Health::Slow(Duration::from_millis(40)); 2].map(Gateway::start);
    let (report, _) = run(load(gateways(&[&doomed, &other]), 2.0), || {
        wait_for_requests(&doomed, 20);
        doomed.set(Health::Killed);
    });
    assert_eq!(report.by_status, healthy(4));
}

#[test]
fn nor_does_it_with_a_connection_for_each_request() {
    let [doomed, other] = [Health::Slow(Duration::from_millis(40)); 2].map(Gateway::start);
    let load = load(gateways(&[&doomed, &other]), 2.0);
    let running = thread::spawn(|| load.run_over(Http::One, 0, load::Loan::default()).unwrap());
    wait_for_requests(&doomed, 20);
    doomed.set(Health::Killed);
    assert_eq!(running.join().unwrap().by_status, healthy(4));
}

#[test]
fn a_slow_gateway_is_given_less() {
    let [slow, quick] = [Health::Slow(Duration::from_secs(3)), Health::Well].map(Gateway::start);
    load(gateways(&[&slow, &quick]), 2.0).run().unwrap();
    assert!(slow.requests() < 100, "{} of 400", slow.requests());
}

#[test]
fn a_paused_gateway_is_avoided_and_its_requests_go_elsewhere() {
    let [paused, other] = [Health::Slow(Duration::from_millis(40)); 2].map(Gateway::start);
    let (report, _) = run(load(gateways(&[&paused, &other]), 2.0), || {
        wait_for_requests(&paused, 20);
        paused.set(Health::Paused);
    });
    assert_eq!(report.by_status, healthy(4));
    assert!(report.hedges > 0 && paused.requests() < 120, "{report}");
}

#[test]
fn a_gateway_that_was_behind_is_taken_back() {
    let [sick, other] = [Health::Well; 2].map(Gateway::start);
    let (report, _) = run(load(gateways(&[&sick, &other]), 4.0), || {
        wait_for_requests(&sick, 10);
        sick.set(Health::Behind);
        let before = sick.requests();
        wait_for_requests(&other, other.requests() + 200);
        assert!(sick.requests() < before + 50);
        sick.set(Health::Well);
        wait_for_requests(&sick, sick.requests() + 50);
    });
    assert_eq!(report.by_status, healthy(8));
}

#[test]
fn hedging_does_not_double_the_load_of_a_slow_cluster() {
    let [a, b] = [Health::Slow(Duration::from_millis(100)); 2].map(Gateway::start);
    let report = load(gateways(&[&a, &b]), 3.0).run().unwrap();
    assert_eq!(report.by_status, healthy(6));
    assert!(a.requests() + b.requests() < 800, "{report}");
}

#[test]
fn requests_without_answers_say_why() {
    let gateway = Gateway::start(Health::Well);
    let stranger = Gateways { token: "guess".into(), ..gateways(&[&gateway]) };
    let (report, history) = run(load(stranger, 0.5), || ());
    assert_eq!((report.sent, report.by_status.unanswered, report.on_time), (100, 100, 0));
    assert!(report.first_error.unwrap().contains("bad token"));
    assert!(history.iter().all(|line| line.answer.is_none() && line.http_status == Some(401)));
}

#[test]
fn a_load_with_no_gateway_to_reach_does_not_start() {
    let gateway = Gateway::start(Health::Paused);
    let error = load(gateways(&[&gateway]), 1.0).run().unwrap_err();
    assert!(error.to_string().contains("no gateway can be reached"));
}

#[test]
fn a_request_that_is_shed_still_counts_as_sent() {
    let gateway = Gateway::start(Health::Well);
    let mut flood = load(gateways(&[&gateway]), 1.0);
    let Traffic::Rate { per_second, .. } = &mut flood.traffic else { unreachable!() };
    *per_second = 3000.0;
    let (report, history) = run(flood, || {
        wait_for_requests(&gateway, 1);
        gateway.set(Health::Paused);
    });
    assert_eq!((report.sent, history.len()), (3000, 3000));
    assert!(report.shed > 1000 && report.by_status.unanswered >= report.shed, "{report}");
    assert!(gateway.connections() <= 2 * 256, "{}", gateway.connections());
}
