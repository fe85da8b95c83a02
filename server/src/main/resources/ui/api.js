// Calls the HTTP API with the token of this browser tab.

import { formatClockReadings, recordClockReading } from "./server-clocks.js";

const SESSION_KEY = "tiller.session";
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_PAGE_SIZE = 10_000;
const MISSING_READING_STATUS = 428;
/** A load balancer may pass a write to this many servers, each of which needs a clock reading. */
const MAX_CLOCK_COUNT = 16;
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
export const hasPermission = (permission) => getSession()?.permissions?.includes(permission) ?? false;

/** Stores `secret` only if the server accepts it. */
export async function createSession(secret, { isLogin = false } = {}) {
  const token = await (await sendRequest("GET", "/v1/token", { secret })).json();
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ ...token, secret, isLogin }));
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

/** Sends one attempt, which must end by `deadlineMs` on the clock of `performance.now`. */
async function sendAttempt(url, options, deadlineMs) {
  const timeoutMs = Math.max(0, Math.floor(deadlineMs - performance.now()));
  const expiry = { "tiller-clock": formatClockReadings(), "tiller-timeout-ms": timeoutMs };
  const response = await fetch(url, {
    ...options,
    headers: { ...options.headers, ...(options.method !== "GET" && expiry) },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(() => {
    throw new ApiError(0, `the server at ${location.host} does not respond`);
  });
  recordClockReading(response.headers.get("tiller-clock"));
  return response;
}

export async function sendRequest(
  method,
  path,
  { parameters = {}, headers, body, secret = getSession()?.secret } = {},
) {
  const isWrite = method !== "GET";
  const deadlineMs = performance.now() + REQUEST_TIMEOUT_MS;
  const options = {
    method,
    headers: {
      authorization: `Bearer ${secret}`,
      "content-type": "application/json",
      // A browser or a proxy repeats a request whose connection is reset.
      ...(isWrite && { "idempotency-key": crypto.getRandomValues(new Uint32Array(4)).join("-") }),
      ...headers,
    },
    body: JSON.stringify(body),
    cache: "no-store",
  };
  let response;
  try {
    let attemptCount = 0;
    do {
      response = undefined;
      response = await sendAttempt(path + formatQuery(parameters), options, deadlineMs);
    } while (response.status === MISSING_READING_STATUS && ++attemptCount < MAX_CLOCK_COUNT);
  } finally {
    // Unless a server has answered, the write can still arrive until it expires.
    if (isWrite && (!response || (response.status >= 500 && !response.headers.has("tiller-clock")))) {
      await new Promise((resolve) => setTimeout(resolve, deadlineMs - performance.now()));
    }
  }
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
