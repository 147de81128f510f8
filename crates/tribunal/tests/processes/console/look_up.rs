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

async fn signed_in() -> anyhow::Result<(Consortium, Browser)> {
    let consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &[]).await;
    consortium.train().await;
    let mut browser = Browser::start()?;
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;
    browser.sees("#versions", "served")?;
    Ok((consortium, browser))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrected_id_keeps_its_application_and_a_double_click_is_one_decision() -> anyhow::Result<()> {
    let (consortium, mut browser) = signed_in().await?;
    let customer = consortium.world.customer(0).to_string();
    browser.evaluate("document.querySelector('#application').value = 'A-7'")?;
    browser.submit("#customer", "a typing error")?;
    browser.sees("#answer", "unknown customer")?;
    browser.evaluate("document.querySelector('#customer').select()")?;
    browser.press(&customer)?;

    let count = "window.asked = 0, window.fetch = ((real) => (path, ...rest) => \
                 (asked += path.includes('score'), real(path, ...rest)))(fetch.bind(window)), 0";
    browser.evaluate(count)?;
    browser.press("\r")?;
    browser.sees("#answer", "Is this the same application?")?;
    browser.double_click("#lookup button", |browser| browser.sees("#answer-customer", &customer))?;
    browser.sees("#application-id", "A-7")?;
    assert_eq!(browser.evaluate("asked")?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn long_ids_stay_in_their_boxes_on_a_phone() -> anyhow::Result<()> {
    let (_consortium, mut browser) = signed_in().await?;
    browser.narrow()?;
    browser.evaluate("document.querySelector('#application').value = 'W'.repeat(64)")?;
    browser.submit("#customer", &"W".repeat(128))?;
    browser.sees("#application-id", "WWW")?;
    let overflowing = "[document.documentElement, document.querySelector('#answer')]
        .filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.tagName)";
    assert_eq!(browser.evaluate(overflowing)?, json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawn_token_is_told_why_it_was_signed_out() -> anyhow::Result<()> {
    let (consortium, mut browser) = signed_in().await?;
    let file = consortium.cluster.dir.join("tokens.toml");
    let tokens =
        std::fs::read_to_string(&file)?.replace(&consortium.cluster.token, "another-token-in-its-place");
    std::fs::write(file, tokens)?;
    browser.sees("#sign-in-error", "no longer takes your token")
}
