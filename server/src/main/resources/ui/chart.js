import { createElement, createSvgElement, patchChildren } from "./dom.js";
import { formatTime } from "./format.js";

const HEIGHT = 170;
const MARGIN = { top: 10, right: 16, bottom: 24, left: 62 };
const GRID_STEP_COUNT = 4;
const DEFAULT_MAX_INTERVAL_MS = 3000;

/** Returns the smallest of 1, 2, 5, 10, 20, ... that is at least `value`. */
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, value)));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step >= value);
}

/**
 * Returns `{element, legend, showSamples}` for a line chart over time. A series is `{key, label}`;
 * a sample that lacks its key leaves a gap, as does a longer period without samples than
 * `maxIntervalMs`.
 */
export function createChart(title, series, formatValue, maxIntervalMs = DEFAULT_MAX_INTERVAL_MS) {
  const element = createSvgElement("svg", {
    class: "chart",
    height: HEIGHT,
    role: "img",
    "aria-label": title,
  });
  const legend = createElement("span", { class: "legend" });

  function showSamples(allSamples, spanMs) {
    const endMs = allSamples.length === 0 ? Date.now() : Date.parse(allSamples.at(-1).time);
    const samples = allSamples.filter((sample) => endMs - Date.parse(sample.time) <= spanMs);
    const right = element.clientWidth - MARGIN.right;
    const bottom = HEIGHT - MARGIN.bottom;
    const times = samples.map((sample) => Date.parse(sample.time));

    const maxValue = Math.max(
      0,
      ...series.flatMap(({ key }) => samples.map((sample) => sample[key] ?? 0)),
    );
    const step = roundUpStep(maxValue / GRID_STEP_COUNT);
    const computeX = (time) => right - ((endMs - time) / spanMs) * (right - MARGIN.left);
    const computeY = (value) => bottom - (value / step / GRID_STEP_COUNT) * (bottom - MARGIN.top);
    const createLabel = (x, y, anchor, text) =>
      createSvgElement("text", { x, y, "text-anchor": anchor }, text);

    const grid = Array.from({ length: GRID_STEP_COUNT + 1 }, (_, index) => {
      const y = computeY(index * step);
      return [
        createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
        createLabel(MARGIN.left - 8, y + 4, "end", formatValue(index * step)),
      ];
    });
    const timeLabels = ["end", "middle", "start"].map((anchor, index) => {
      const time = endMs - (index * spanMs) / 2;
      return createLabel(computeX(time), HEIGHT - 6, anchor, formatTime(time));
    });
    const lines = series.map(({ key }, seriesIndex) => {
      const commands = samples.map((sample, index) => {
        const point = `${computeX(times[index]).toFixed(1)} ${computeY(sample[key]).toFixed(1)}`;
        // "h0" draws a point that has no neighbours as a dot.
        const isConnected =
          samples[index - 1]?.[key] !== undefined &&
          times[index] - times[index - 1] <= maxIntervalMs;
        const command = isConnected ? `L${point}` : `M${point}h0`;
        return sample[key] === undefined ? "" : command;
      });
      return createSvgElement("path", { class: `series-${seriesIndex}`, d: commands.join("") });
    });
    patchChildren(element, grid, timeLabels, lines);
    patchChildren(
      legend,
      series.map(({ key, label }, index) => {
        const value = samples.at(-1)?.[key];
        return createElement(
          "span",
          { class: `series-${index}` },
          label,
          " ",
          createElement("b", {}, value === undefined ? "–" : formatValue(value)),
        );
      }),
    );
  }

  return { element, legend, showSamples };
}
