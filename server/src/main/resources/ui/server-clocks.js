// Lower bounds of the servers' monotonic clocks, from which a server counts a write's timeout.

const MAX_AGE_MS = 10_000;
// NTP can slew each of two clocks by 10%, and they drift by 2%.
const MIN_RELATIVE_RATE = 0.8;

const readingsByClockId = new Map();

/** `header` is a response's Tiller-Clock, or null. */
export function recordClockReading(header) {
  const [, clockId, serverMs] = /^(\w+):(\d+)$/.exec(header) ?? [];
  if (clockId) {
    readingsByClockId.set(clockId, { serverMs: Number(serverMs), receivedMs: performance.now() });
  }
}

/** Returns the value of Tiller-Clock for a request that is sent now. */
export function formatClockReadings() {
  const nowMs = performance.now();
  return [...readingsByClockId]
    .filter(([, { receivedMs }]) => nowMs - receivedMs <= MAX_AGE_MS)
    .map(
      ([clockId, { serverMs, receivedMs }]) =>
        `${clockId}:${serverMs + Math.floor((nowMs - receivedMs) * MIN_RELATIVE_RATE)}`,
    )
    .join(",");
}
