//! The bank erases a customer by the ID that its own table writes.

use serde_json::Value;

use super::*;
use crate::onboarding::rotation::replace_secret;

/// The first version has the IDs as they are written, and the second as the `id_form` rewrites them.
#[tokio::test]
async fn an_erasure_goes_through_the_banks_id_form_and_holds_in_a_version_from_before_it() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let (data, customers) = (consortium.settings.data.clone(), consortium.customers());
    let row = |(at, customer): (usize, &CustomerId)| {
        let hyphen = if at < 2 { "-" } else { "" };
        format!("{hyphen}{customer},{},{}\n", at % 20, usize::from(at % 20 > 12 + at % 7))
    };
    let rows = String::from_iter(customers.iter().enumerate().map(row));
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{rows}")).unwrap();
    success(consortium.command(&["train"]).await);
    fs::write(data.join("bank.toml"), "source = 'bank.csv'\nid_form.remove = '-'").unwrap();
    success(consortium.command(&["refresh"]).await);

    let [erased, spared] = [0, 1].map(|at| format!("-{}", customers[at]).parse::<CustomerId>().unwrap());
    let is_known = async |customer: CustomerId| {
        consortium.ask_each(customer).await.iter().any(|it| it.reason.as_deref() != Some("unknown customer"))
    };
    assert!(is_known(customers[0]).await);
    let done: Value = consortium.json(&["erase", erased.as_str(), "no-body"]).await;
    assert_eq!((&done["rows"], &done["unknown"]), (&json!(1), &json!(["no-body"])));
    assert!(!is_known(customers[0]).await && is_known(customers[1]).await);

    success(consortium.command(&["rollback"]).await);
    assert!(!is_known(erased).await && is_known(spared).await);

    // This repair goes through no embedder.
    consortium.kill("").await;
    replace_secret(&mut consortium, "bank").await;
    consortium.ready("ledger").await;
    success(consortium.command(&["repair", "former-erasures", erased.as_str()]).await);
    let charter = consortium.operator().charter.clone();
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let named =
        control::former_erasures::named(&consortium.store_of("bank"), &charter, &served).await.unwrap();
    assert_eq!(named, Some([erased.key(), customers[0].key()].into()));
}
