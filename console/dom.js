// The only way that anything gets onto the page. A string always becomes text, never markup.

const SVG = "http://www.w3.org/2000/svg";

const isShown = (value) => value !== null && value !== undefined && value !== false;
const flatten = (children) => children.flat(Infinity).filter(isShown);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (isShown(value)) element.setAttribute(name, value);
  }
  element.append(...flatten(children));
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);
export const byId = (id) => document.getElementById(id);

/** Changes only what differs, so that a refresh keeps the focus, the selection and the scroll. */
export function show(id, ...children) {
  patch(byId(id), html("div", {}, children));
}

function patch(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, at) => {
    const old = shown.childNodes[at];
    if (!old) shown.append(child);
    else if (child instanceof Element && old.cloneNode().isEqualNode(child.cloneNode())) patch(old, child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
}

export const heading = (title, aside) =>
  html("div", { class: "heading" }, html("h2", {}, title), html("span", { class: "muted small" }, aside));

export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);
export const empty = (...text) => html("p", { class: "empty" }, text);
export const code = (text) => html("code", {}, text);
export const unseen = (text) => html("span", { class: "unseen" }, text);

/** The gateway's messages put commands and settings between backticks. */
const quoted = (part) =>
  typeof part === "string" ? part.split("`").map((text, at) => (at % 2 ? code(text) : text)) : part;

export const notice = (tone, lead, ...rest) =>
  html("p", { class: `notice ${tone}` }, html("strong", {}, lead), " ", rest.map(quoted));

/** One entry of a `<dl>`. */
export const fact = (label, value, attributes = {}) =>
  html("div", {}, html("dt", {}, label), html("dd", attributes, value));

/** `columns` are titles, or `[title, attributes]`. */
export function table(kind, columns, rows) {
  const titles = flatten(
    columns.map((column) => {
      const [title, attributes] = Array.isArray(column) ? column : [column];
      return isShown(title) && html("th", { scope: "col", ...attributes }, title);
    }),
  );
  const head = titles.length > 0 && html("thead", {}, html("tr", {}, titles));
  return html("div", { class: "scroll" }, html("table", { class: kind }, head, html("tbody", {}, rows)));
}
