// Refreshes the data of one page, and marks the data that is out of date.

import { formatAge, formatMessage, formatTime } from "./format.js";

const DEFAULT_INTERVAL_MS = 2000;
const MAX_RESPONSE_DELAY_MS = 5000;
const AGE_UPDATE_INTERVAL_MS = 1000;

/**
 * Returns `{start, runRefresh, stop}`. A poller is `{refresh, elements, intervalMs}`; its elements
 * have the class "stale" while `refresh` fails or is overdue. `banner` shows the cause and the age.
 */
export function createPolling(banner, onUnauthorized) {
  const statesByRefresh = new Map();
  const ageTimer = setInterval(showStaleness, AGE_UPDATE_INTERVAL_MS);
  const createdAtMs = Date.now();
  let isStopped = false;

  function showStaleness() {
    const nowMs = Date.now();
    const isStale = ({ error, updatedAtMs, intervalMs }) =>
      Boolean(error) ||
      nowMs > (updatedAtMs ? updatedAtMs + intervalMs : createdAtMs) + MAX_RESPONSE_DELAY_MS;
    const states = [...statesByRefresh.values()];
    for (const state of states) {
      state.elements.forEach((element) => element.classList.toggle("stale", isStale(state)));
    }
    const staleStates = states.filter(isStale);
    const error = staleStates.find((state) => state.error)?.error;
    const oldestMs = Math.min(...staleStates.map((state) => state.updatedAtMs ?? Infinity));
    banner.hidden = staleStates.length === 0;
    banner.textContent = [
      oldestMs < Infinity &&
        `The data in grey is ${formatAge(nowMs - oldestMs)} old, from ${formatTime(oldestMs)}.`,
      error ? `Cannot refresh: ${formatMessage(error.message)}` : "Waiting for the server.",
    ]
      .filter(Boolean)
      .join(" ");
  }

  /** Runs the `refresh` function of one of the pollers now. */
  async function runRefresh(refresh) {
    const state = statesByRefresh.get(refresh);
    try {
      await refresh();
      Object.assign(state, { error: null, updatedAtMs: Date.now() });
    } catch (error) {
      state.error = error;
    }
    if (isStopped) {
      return;
    }
    if (state.error?.status === 401) {
      onUnauthorized(state.error);
    } else {
      showStaleness();
    }
  }

  /** Waits after each response, so that a slow server never accumulates requests. */
  async function pollUntilStopped({ refresh, intervalMs }) {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, intervalMs));
      // A hidden tab gets no animation frames, so it sends no requests.
      await new Promise(requestAnimationFrame);
      if (isStopped) {
        return;
      }
      await runRefresh(refresh);
    }
  }

  /** Resolves after the first response of each poller. */
  function start(pollers) {
    return Promise.all(
      pollers.map(async (poller) => {
        const state = { intervalMs: DEFAULT_INTERVAL_MS, ...poller };
        statesByRefresh.set(poller.refresh, state);
        await runRefresh(poller.refresh);
        pollUntilStopped(state);
      }),
    );
  }

  function stop() {
    isStopped = true;
    clearInterval(ageTimer);
    banner.hidden = true;
  }

  return { start, runRefresh, stop };
}
