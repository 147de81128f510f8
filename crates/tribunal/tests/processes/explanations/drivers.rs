//! `explain` names the member that holds the signal.

use client::{Answer, Status};

use super::planted::Planted;
use crate::support::{Consortium, eventually, success};

pub async fn check(consortium: &Consortium, planted: &Planted) {
    let (client, worst) = (consortium.client(), Vec::from_iter(planted.worst().iter().map(|it| it.id)));
    let is_whole = async || client.score(worst[0], false).await.unwrap().missing.is_empty();
    eventually("every member answers", is_whole).await;
    for answer in client.score_all(&worst, true).await.unwrap() {
        assert_driven_by_the_telecom(&answer);
    }
    assert_eq!(client.score(worst[0], false).await.unwrap().drivers, None);

    consortium.lose("payroll").await;
    for answer in client.score_all(&worst, true).await.unwrap() {
        assert_eq!(answer.status, Status::Degraded);
        assert_driven_by_the_telecom(&answer);
    }
    let words = success(consortium.command(&["explain", &worst[0].to_string()]).await);
    assert!(
        words.lines().skip_while(|line| !line.starts_with("member")).nth(1).unwrap().starts_with("telecom")
            && words.contains("missing: payroll"),
        "{words}"
    );
}

#[track_caller]
fn assert_driven_by_the_telecom(answer: &Answer) {
    let (drivers, log_odds) = (answer.drivers.as_ref().unwrap(), |risk: f64| (risk / (1.0 - risk)).ln());
    assert_eq!((drivers[0].member.as_str(), drivers.len()), ("telecom", 5), "{answer:?}");
    let sum: f64 = drivers.iter().map(|driver| driver.log_odds).sum();
    assert!((log_odds(answer.base_risk.unwrap()) + sum - log_odds(answer.risk.unwrap())).abs() < 1e-4);
}
