const INTEGER_FORMAT = new Intl.NumberFormat("en");
const DECIMAL_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { timeStyle: "long", hourCycle: "h23" });
const DATE_TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "long",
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

export function formatAge(millis) {
  const seconds = Math.round(millis / 1000);
  return seconds < 120 ? `${seconds} s` : `${formatCount(Math.round(seconds / 60))} min`;
}

/** Rewrites the parameters in a server's message as prose: "serverId=1" becomes "server 1". */
export function formatMessage(message) {
  const splitWords = (name) => name.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
  return message.replace(
    /(?<=^|[ (])([a-z][A-Za-z_]*?)(?:Id)?=(?=\S)/g,
    (_match, name) => `${splitWords(name)} `,
  );
}

/** Returns 0 if `total` is 0. */
export const computeFraction = (part, total) => (total === 0 ? 0 : part / total);
