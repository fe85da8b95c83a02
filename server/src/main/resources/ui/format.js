const INTEGER_FORMAT = new Intl.NumberFormat("en");
const DECIMAL_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });
const DATE_TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "medium",
  hourCycle: "h23",
});

export const formatCount = (count) => (count == null ? "unknown" : INTEGER_FORMAT.format(count));
export const formatDecimal = (value) => DECIMAL_FORMAT.format(value);
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatEnum = (value) => value.replaceAll("_", " ");
export const formatTime = (time) => TIME_FORMAT.format(new Date(time));
export const formatDateTime = (time) => time && DATE_TIME_FORMAT.format(new Date(time));
export const formatCores = (millis) => `${formatDecimal(millis / 1000)} cores`;

export function formatMemory(mib) {
  return mib < 2 ** 20
    ? `${formatDecimal(mib / 2 ** 10)} GiB`
    : `${formatDecimal(mib / 2 ** 20)} TiB`;
}

export function formatMillis(millis) {
  return millis < 1000 ? `${formatDecimal(millis)} ms` : `${formatDecimal(millis / 1000)} s`;
}

/** Returns 0 if `total` is 0. */
export const computeFraction = (part, total) => (total === 0 ? 0 : part / total);
