// Calls the HTTP API with the token of this browser tab.

const SESSION_KEY = "tiller.session";
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_PAGE_SIZE = 10_000;
const ROLES = ["read", "deploy", "admin"];

export const ALL_NAMESPACES = "*";
export const DEFAULT_NAMESPACE = "default";

/** `status` is 0 if the server did not respond. */
export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** Returns `{secret, name, role, namespaces}` of this tab's token, or null. */
export const getSession = () => JSON.parse(sessionStorage.getItem(SESSION_KEY));
export const removeSession = () => sessionStorage.removeItem(SESSION_KEY);
export const hasRole = (role) => ROLES.indexOf(getSession()?.role) >= ROLES.indexOf(role);

/** Stores `secret` only if the server accepts it. */
export async function createSession(secret) {
  const token = await (await sendRequest("GET", "/v1/token", { secret })).json();
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ ...token, secret }));
}

/** Returns "?name=value&..." without the parameters that are empty. */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return entries.length === 0 ? "" : `?${new URLSearchParams(entries)}`;
}

/** A template tag that encodes each substitution as one path segment. */
export function encodePath(strings, ...segments) {
  return String.raw(strings, ...segments.map(encodeURIComponent));
}

export async function sendRequest(
  method,
  path,
  { parameters = {}, headers, body, secret = getSession()?.secret } = {},
) {
  const response = await fetch(path + formatQuery(parameters), {
    method,
    headers: { authorization: `Bearer ${secret}`, "content-type": "application/json", ...headers },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new ApiError(0, `the server at ${location.host} does not respond`);
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({}));
    throw new ApiError(response.status, problem.detail ?? `HTTP status ${response.status}`);
  }
  return response;
}

export async function fetchJson(path, parameters) {
  return (await sendRequest("GET", path, { parameters })).json();
}

export async function fetchAllPages(path, parameters = {}) {
  const pages = [];
  do {
    const paging = { limit: MAX_PAGE_SIZE, page_token: pages.at(-1)?.next_page_token };
    pages.push(await fetchJson(path, { ...parameters, ...paging }));
  } while (pages.at(-1).next_page_token);
  return pages.flatMap((page) => page.items);
}
