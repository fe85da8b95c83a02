// A table over one page of a list endpoint. The server filters and pages, so a list of any size
// costs the browser the same.

import { fetchJson, formatQuery } from "./api.js";
import {
  createCard,
  createMutedText,
  createOptions,
  createSelect,
  createTable,
} from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 50;

/**
 * Returns `{element, poller}`. A filter is `{name, label, options, fetchOptions}`, and is a text
 * input if it has no options. A filter's value overrides the one in `parameters`. The values are
 * kept in the URL, and the page tokens in its history entry, so a page has at most one list.
 * With `inputEvent: "change"`, a text input waits for Enter, because a part of its value is invalid.
 * `retention` tells which items the server keeps, for a list whose total counts only those.
 */
export function createPagedList(
  context,
  { title, path, parameters = {}, columns, filters = [], emptyText, retention, intervalMs = 2000 },
) {
  const values = Object.fromEntries(
    filters.map(({ name }) => [name, context.query.get(name) ?? ""]),
  );
  let pageTokens = history.state?.pageTokens ?? [null];
  let nextPageToken = null;
  let latestRequestNumber = 0;
  const body = createElement("div");
  const range = createMutedText();
  const previousButton = createPageButton("Previous", () => pageTokens.slice(0, -1));
  const nextButton = createPageButton("Next", () => [...pageTokens, nextPageToken]);

  function showPage(tokens) {
    pageTokens = tokens;
    const query = formatQuery({ ...Object.fromEntries(context.query), ...values });
    history.replaceState({ pageTokens }, "", `#${context.path}${query}`);
    previousButton.disabled = nextButton.disabled = true;
    context.runRefresh(refresh);
  }

  function createPageButton(label, getTokens) {
    return createElement(
      "button",
      { type: "button", disabled: true, click: () => showPage(getTokens()) },
      label,
    );
  }

  function createFilter({ name, label, options, inputEvent = "input" }) {
    const setValue = (value) => {
      values[name] = value.trim();
      showPage([null]);
    };
    return options
      ? createSelect(name, ["", ...options], values[name], setValue, label)
      : createElement("input", {
          type: "search",
          name,
          value: values[name],
          placeholder: label,
          "aria-label": label,
          [inputEvent]: (event) => setValue(event.target.value),
        });
  }

  const inputs = filters.map(createFilter);
  const unloadedFilters = new Set(filters.filter((filter) => filter.fetchOptions));

  async function loadOptions() {
    for (const filter of unloadedFilters) {
      const options = ["", ...(await filter.fetchOptions())];
      const select = inputs[filters.indexOf(filter)];
      select.replaceChildren(...createOptions(options, values[filter.name], filter.label));
      unloadedFilters.delete(filter);
    }
  }

  async function refresh() {
    const requestNumber = ++latestRequestNumber;
    const [page] = await Promise.all([
      fetchJson(path, {
        ...parameters,
        ...Object.fromEntries(Object.entries(values).filter(([, value]) => value)),
        limit: PAGE_SIZE,
        page_token: pageTokens.at(-1),
      }),
      loadOptions(),
    ]);
    // After a navigation, `showPage` would replace the URL of the new page.
    if (requestNumber !== latestRequestNumber || !element.isConnected) {
      return;
    }
    if (page.items.length === 0 && pageTokens.length > 1) {
      showPage(pageTokens.slice(0, -1));
      return;
    }
    nextPageToken = page.next_page_token;
    previousButton.disabled = pageTokens.length === 1;
    nextButton.disabled = !nextPageToken;
    const offset = (pageTokens.length - 1) * PAGE_SIZE;
    const indexes = `${formatCount(offset + 1)}–${formatCount(offset + page.items.length)}`;
    const total = `${formatCount(page.total)}${retention ? " retained" : ""}`;
    patchChildren(range, page.items.length > 0 && `${indexes} of ${total}`);
    patchChildren(body, createTable(columns, page.items, emptyText));
  }

  const caption = retention && createElement("p", { class: "caption muted" }, retention);
  const element = createCard(title, [caption, body], inputs, range, previousButton, nextButton);
  return { element, poller: { refresh, elements: [element], intervalMs } };
}
