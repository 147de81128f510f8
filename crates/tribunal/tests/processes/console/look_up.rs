//! A look-up scores the customer who was typed, and its answer never stands beside another.

use data::synth;
use serde_json::json;
use servers::Browser;

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_look_up_scores_and_names_the_customer_who_was_typed() -> anyhow::Result<()> {
    let world = synth::Settings { members: 3, application: 0.4, ..small_world() };
    let consortium = Consortium::under(world, &["application = ['amount', 'term']"]).await;
    consortium.train().await;
    let [first, second] = [0, 1].map(|number| consortium.world.customer(number).to_string());
    let (mut browser, console) = (Browser::start()?, consortium.cluster.console());
    browser.sign_in(&console, &consortium.cluster.token)?;
    browser.sees("#versions", "served")?;
    let boxes = "[...document.querySelectorAll('#lookup input')].map((box) => box.value)";
    let focus = |selector: &str| format!("document.querySelector('{selector}').focus()");

    // What follows the slash is a customer's ID, who would be scored if the slash moved the focus.
    let application = format!("2027/{second}");
    browser.evaluate(&focus("[name=amount]"))?;
    browser.press("12000")?;
    browser.evaluate("document.activeElement.blur()")?;
    browser.press(&format!("/{first}"))?;
    browser.evaluate(&focus("#application"))?;
    browser.press(&format!("{application}\r"))?;
    browser.sees("#application-id", &application)?;
    assert_eq!(browser.evaluate("document.querySelector('#answer-customer').textContent")?, first);
    assert_eq!(browser.evaluate(boxes)?, json!([first, application, "12000", ""]));

    browser.evaluate(&format!("{}, document.activeElement.select()", focus("#customer")))?;
    browser.press(&second)?;
    assert_eq!(browser.evaluate(boxes)?, json!([second, "", "", ""]));
    assert_eq!(browser.evaluate("document.querySelector('#status')")?, json!(null));
    browser.press("\r")?;
    browser.sees("#answer-customer", &second)?;
    assert_eq!(browser.evaluate("document.querySelector('#application-id')")?, json!(null));

    let outrun = "import('./lookup.js').then(async ({ lookUp }) => {
        const box = document.querySelector('#customer'), answered = lookUp(box.value);
        box.value += '7', box.dispatchEvent(new Event('input', { bubbles: true }));
        await answered;
        return document.querySelector('#status') === null;
    })";
    assert_eq!(browser.evaluate(outrun)?, true, "an answer arrived beside an ID that was typed meanwhile");

    browser.open(&format!("{console}#customer=+44/7"))?;
    browser.sees("#answer-customer", "+44/7")
}
