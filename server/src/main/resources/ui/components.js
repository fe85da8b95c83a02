// Small elements that several pages share.

import { DEFAULT_NAMESPACE, encodePath, formatQuery } from "./api.js";
import { createElement } from "./dom.js";
import { formatEnum } from "./format.js";

const STATUSES_BY_TONE = {
  good: ["running", "ready", "serving", "succeeded", "completed", "healthy"],
  info: ["pending", "in_progress", "rolling", "starting", "leader", "template", "waiting"],
  warning: [
    "blocked",
    "disconnected",
    "cordoned",
    "draining",
    "faulty",
    "disk_pressure",
    "stopping",
    "awaiting_promotion",
    "not_serving",
    "reverting",
    "reverted",
    "unknown",
  ],
  bad: [
    "failed",
    "crash_looping",
    "down",
    "halted",
    "quarantined",
    "refused",
    "revoked",
    "unreachable",
  ],
};

export function createBadge(status) {
  const tone = Object.keys(STATUSES_BY_TONE).find((key) => STATUSES_BY_TONE[key].includes(status));
  return createElement("span", { class: `badge ${tone ?? "neutral"}` }, formatEnum(status));
}

export const getWorkerHash = (name) => encodePath`#/workers/${name}`;
export const createLink = (href, text) => createElement("a", { href }, text);
export const createWorkerLink = (name) => createLink(getWorkerHash(name), name);
export const createTaskLink = (id) => createLink(encodePath`#/tasks/${id}`, id);
export const createMutedText = (...text) => createElement("span", { class: "muted" }, text);

export const formatJobName = (name, namespace) =>
  namespace === DEFAULT_NAMESPACE ? name : `${namespace}/${name}`;

function createNamespacedLink(section, name, namespace) {
  const query = formatQuery({ namespace: namespace === DEFAULT_NAMESPACE ? null : namespace });
  return createLink(encodePath`#/${section}/${name}` + query, formatJobName(name, namespace));
}

export const createJobLink = (name, namespace) => createNamespacedLink("jobs", name, namespace);
export const createReleaseLink = (name, namespace) =>
  createNamespacedLink("releases", name, namespace);

export function createHeading(title, ...extras) {
  return createElement("div", { class: "heading" }, createElement("h1", {}, title), extras);
}

/** `actions` are shown at the right of the title. */
export function createCard(title, body, ...actions) {
  const header = createElement("header", {}, createElement("h2", {}, title), actions);
  return createElement("section", { class: "card" }, header, body);
}

export function createNotice(tone, title, text) {
  return createElement(
    "div",
    { class: `notice ${tone}` },
    createElement("strong", {}, title),
    " ",
    text,
  );
}

export function createStatistic(label, value, detail) {
  return createElement(
    "div",
    { class: "card statistic" },
    createElement("div", { class: "label" }, label),
    createElement("div", { class: "value" }, value),
    createElement("div", { class: "muted" }, detail),
  );
}

export function createProgress(value, max, label) {
  const bar = createElement("progress", { value, max: Math.max(1, max), "aria-label": label });
  return createElement("span", { class: "progress" }, bar, label);
}

/** Omits the properties without a value. */
export function createProperties(valuesByLabel) {
  return createElement(
    "dl",
    { class: "properties" },
    Object.entries(valuesByLabel)
      .filter(([, value]) => (value ?? "") !== "")
      .map(([label, value]) =>
        createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
      ),
  );
}

/** A column is `{title, render, style}`; `style` is "number", "wide" or absent. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", { class: "empty" }, emptyText);
  }
  const titles = columns.map((column) =>
    createElement("th", { class: column.style }, column.title),
  );
  const createRow = (row) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement("td", { class: column.style }, column.render(row))),
    );
  return createElement(
    "div",
    { class: "table-viewport" },
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, titles)),
      createElement("tbody", {}, rows.map(createRow)),
    ),
  );
}

/** An empty option is labelled `emptyLabel`. */
export function createOptions(values, selected, emptyLabel) {
  return values.map((value) =>
    createElement(
      "option",
      { value, selected: value === selected },
      value ? formatEnum(value) : emptyLabel,
    ),
  );
}

export function createSelect(name, values, selected, onChange, emptyLabel) {
  return createElement(
    "select",
    { name, "aria-label": name, change: (event) => onChange(event.target.value) },
    createOptions(values, selected, emptyLabel),
  );
}
