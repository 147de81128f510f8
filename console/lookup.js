// Scoring one customer, and saying in words what the answer means.

import * as api from "./api.js";
import { byId, code, empty, fact, html, notice, show } from "./dom.js";
import { NOTHING, list, percent, plural, range, roundPercent } from "./format.js";
import { drawMembers, drawPanels } from "./panels.js";

const MAX_ID_BYTES = 128;
const ACTIONS = {
  approve: () => "Approve.",
  approve_limited: (offer) => `Approve ${roundPercent(offer.limit)} of the amount.`,
  decline: () => "Decline.",
  refer: () => "Refer to a person.",
};
const ALERTS = {
  replay: "finds this customer much safer than it used to, and the other members do not",
  anomaly: "sealed something implausible for this customer",
  no_record: "has withdrawn its record of this customer, and too few members now hold one",
};
const NAMELESS_ALERTS = {
  no_record: "Too few members hold a record of this customer, so the identity may be invented",
  incomplete: "The application leaves out one of the loan's terms",
  anomaly: "One of the loan's terms, or its product, is unlike all the loans that the model learned from",
};
const REFUSALS = {
  "unknown customer":
    "This ID is not one of the bank's customers, or has been erased. The bank adds one with an update.",
  "too few members": "A score needs the bank, and enough of the other members.",
  overload: "The gateway is full. Try again in a moment.",
  "no version": "Nothing has been published yet.",
  "this gateway cannot write its decision log": "No answer is given before two disks have it. The top of this page says more.",
};

let mayExplain = false;
let lookUps = 0;
let shownTerms = "";
/** The customer of the last look-up, and the other boxes that went with it and have not been edited since. */
let sent = { customer: null, boxes: new Set(), isNobody: false };

export function startLookUp(permissions) {
  mayExplain = permissions.includes("explain");
  withdrawAnswer();
  byId("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    if (byId("answer").ariaBusy === "true") return;
    if (sent.isNobody && sent.boxes.size > 0 && byId("customer").value !== sent.customer) return askWhose();
    lookUp(byId("customer").value);
  });
  // Each look-up is logged as a decision, so a double click or a held key counts once.
  byId("score").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
  byId("lookup").addEventListener("keydown", (event) => event.key === "Enter" && event.repeat && event.preventDefault());
  byId("lookup").addEventListener("input", ({ target }) => {
    withdrawAnswer();
    sent.boxes.delete(target);
    if (byId("customer").value === sent.customer || sent.isNobody) return;
    // One customer's application ID or terms must not be logged for the next.
    sent.boxes.forEach((box) => (box.value = ""));
    sent.boxes.clear();
  });
  addEventListener("keydown", (event) => {
    // In a box a slash is text, as in the application ID 2027/0042.
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    byId("customer").select();
  });
}

/** After an ID that named nobody, the next is either its correction or another applicant's. */
function askWhose() {
  sent.boxes.clear();
  const advice = "The other boxes were filled in for the last ID. Score again to log them for this customer, or change them first.";
  show("answer", notice("warn", "Is this the same application?", advice));
}

/** An answer stands only beside the form that asked for it, so one that is still on its way is dropped too. */
function withdrawAnswer() {
  lookUps++;
  byId("answer").ariaBusy = "false";
  show(
    "answer",
    empty(
      "Enter a customer's ID to see the decision, and how each panel voted. On a trial cluster, ",
      code("tribunal export customers"),
      " lists some.",
    ),
  );
}

/** Gives each of the served version's application fields a box, and lists its products. What is typed stays while they are the same. */
export function showFields({ served }) {
  if (!served) return;
  const products = Object.keys(served.products);
  const terms = JSON.stringify([served.application, products]);
  if (terms === shownTerms) return;
  shownTerms = terms;
  const box = (name) => html("input", { name, placeholder: name, "aria-label": name, inputmode: "decimal" });
  // New boxes, since an old one would keep what was typed in it under another field's name.
  byId("fields").replaceChildren(...served.application.map(box));
  const options = products.map((name) => html("option", {}, name));
  if (options.length > 0) byId("fields").prepend(html("select", { id: "product", "aria-label": "Product" }, options));
}

/** What is not a number is sent as text, so that the gateway's error names the field. */
function typedFields() {
  const boxes = [...byId("fields").querySelectorAll("input")].filter(({ value }) => value.trim());
  return Object.fromEntries(boxes.map(({ name, value }) => [name, Number.isFinite(+value) ? +value : value]));
}

/** An ID is sent exactly as it is typed: "042" and "42" are different customers. */
export async function lookUp(customer) {
  const turn = ++lookUps;
  byId("customer").value = customer;
  const filled = [...byId("lookup").querySelectorAll("input:not(#customer)")].filter(({ value }) => value);
  sent = { customer, boxes: new Set(filled), isNobody: false };
  byId("answer").ariaBusy = "true";
  const failed = (error) => ({ drawn: notice("bad", "No answer.", error.message) });
  const { drawn, isNobody } = await answerFor(customer).catch(failed);
  if (turn !== lookUps) return;
  sent.isNobody = isNobody;
  byId("answer").ariaBusy = "false";
  show("answer", drawn);
}

async function answerFor(customer) {
  if (!customer || new TextEncoder().encode(customer).length > MAX_ID_BYTES) {
    const drawn = notice("warn", "That is not a customer ID.", `An ID has from 1 to ${MAX_ID_BYTES} bytes.`);
    return { drawn, isNobody: true };
  }
  const [answer, { served }] = await Promise.all([
    api.score(customer, byId("application").value.trim(), { fields: typedFields(), product: byId("product")?.value }, mayExplain),
    // The decision is logged whether or not this fails, so it is shown either way.
    api.overview().catch(() => ({})),
  ]);
  return { drawn: draw(answer, served), isNobody: answer.reason === "unknown customer" };
}

function draw(answer, served) {
  const { status, risk, risk_bounds: bounds, offer } = answer;
  return [
    html("div", {}, html("h3", {}, "Customer ", html("code", { id: "answer-customer" }, answer.customer_id)), meaning(answer)),
    html(
      "dl",
      { class: "figures" },
      fact("Status", status, { id: "status", class: status }),
      fact("Risk of default", percent(risk ?? NaN, 2), { id: "risk" }),
      fact("Bounds", bounds ? range(...bounds) : NOTHING, { id: "bounds" }),
      "holds_against" in answer &&
        fact("Holds against", plural(answer.holds_against, "member"), { id: "holds-against" }),
      offer && fact("Offer's risk", percent(offer.risk, 2), { id: "offer-risk" }),
      fact("Version", answer.version ?? NOTHING),
      fact("Revision", answer.revision ?? NOTHING, { id: "revision" }),
      answer.application_id && fact("Application", answer.application_id, { id: "application-id" }),
      answer.product && fact("Product", answer.product, { id: "answer-product" }),
      answer.cutoff && fact("Cut-off", roundPercent(answer.cutoff), { id: "cutoff" }),
      Object.entries(answer.application ?? {}).map(([name, value]) => fact(name, termOf(answer, name, value))),
    ),
    answer.alerts.map(({ member, kind }) =>
      notice("bad", "Alert:", member ? `${member} ${ALERTS[kind]}.` : `${NAMELESS_ALERTS[kind]}.`),
    ),
    answer.discounted &&
      notice(
        "warn",
        `Bad news from ${answer.discounted} was discounted.`,
        `Taken at its word, the risk is ${percent(answer.panels.at(-1).risk)}. Every panel without it approves.`,
      ),
    status !== "refused" && explanation(answer, served),
  ];
}

/** A term of the loan, with what it did to the odds of default if the answer is explained. */
function termOf(answer, name, value) {
  const driver = answer.field_drivers?.find(({ field }) => field === name);
  return driver ? `${value} (odds ×${Math.exp(driver.log_odds).toFixed(2)})` : String(value);
}

function explanation(answer, served) {
  if (!answer.panels)
    return empty("This token lacks the ", code("explain"), " permission, so the panels are not shown.");
  // The cut-off belongs to a version, and another's could put a panel on the wrong side.
  if (served?.version !== answer.version)
    return empty("The version may have just changed. Score again to see the panels.");
  return [drawPanels(answer, served.members, answer.cutoff ?? served.cutoff), drawMembers(answer, served.members)];
}

/** The action comes first, since it is what a lender may rely on. Only a firm prediction is mentioned. */
function meaning(answer) {
  const { status, action, offer, missing, reason } = answer;
  if (status === "refused") {
    return notice(
      status,
      `${ACTIONS.refer()} Refused: ${reason}.`,
      missing.length > 0 && `Missing: ${list(missing)}. `,
      REFUSALS[reason],
    );
  }
  return notice(action, ACTIONS[action](offer), grounds(answer).filter(Boolean).join(" "));
}

function grounds({ status, action, prediction, could_flip: flippers, missing, alerts, within_grace: inGrace }) {
  if (status === "certified")
    return [`Every panel votes to ${prediction}. No single member could have changed that.`];
  if (status === "anchored")
    return [`The model says to ${prediction}. No single member but the bank could have changed that.`];
  return [
    alerts.length > 0 && "An alert was raised.",
    missing.length > 0 &&
      `${list(missing)} is missing. Its last contribution was used, and may be out of date.`,
    inGrace && "It left so recently that the charter's grace still holds.",
    flippers.length > 0 && `Any one of these could flip the prediction: ${flippers.join(", ")}.`,
    action !== "refer" && "This action comes from the charter's policy, and carries no guarantee.",
  ];
}
