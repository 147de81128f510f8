// Every request that the console makes. The token lasts as long as the tab, and never enters a URL.

const PATIENCE_MS = 6000;

export class BadToken extends Error {
  message = "This gateway does not know that token.";
}

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

async function ask(path, body) {
  const headers = { authorization: `Bearer ${token.get()}`, "content-type": "application/json" };
  // `fetch` would throw on it, as if the gateway were down.
  if (/[^ -~]/.test(headers.authorization)) throw new BadToken();
  const request = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
  const response = await fetch(path, { ...request, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error("The gateway did not answer.");
  });
  if (response.status === 401) throw new BadToken();
  const reply = await response.json().catch(() => null);
  if (!response.ok || !reply) throw new Error(`The gateway said: ${reply?.error ?? response.status}.`);
  return reply;
}

export const session = () => ask("api/session");
export const overview = () => ask("api/overview");

/** As a batch of one, because there a refusal is an answer like any other. */
export async function score(customer, applicationId, { fields, product }, explain) {
  const application = { customer_id: customer, application_id: applicationId || null, application: fields, product, explain };
  const { answers } = await ask("../v1/score/batch", { applications: [application] });
  return answers[0];
}
