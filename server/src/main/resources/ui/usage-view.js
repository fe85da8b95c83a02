import { fetchJson } from "./api.js";
import { createChart } from "./chart.js";
import { createCard, createMutedText, createProperties } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatCount, formatDecimal, formatMessage, formatPercent } from "./format.js";

const MIN_SPAN_MS = 60_000;
const MAX_SAMPLE_INTERVAL_MS = 15_000;
const BYTES_PER_MIB = 2 ** 20;

const formatMillicores = (millis) => `${formatCount(millis)}m`;
const formatMib = (mib) => `${formatCount(Math.ceil(mib))} MiB`;
const formatBytes = (bytes) => formatMib(bytes / BYTES_PER_MIB);

function describeCpu(usage) {
  const isLimited = usage.cpu_limit_millis !== undefined;
  return createProperties({
    Limit: isLimited ? formatMillicores(usage.cpu_limit_millis) : "none",
    Total: `${formatDecimal(usage.cpu_seconds)} s`,
    Throttled: isLimited
      ? `${formatPercent(usage.throttled_fraction)} recently, in ` +
        `${formatCount(usage.throttled_period_count)} of ${formatCount(usage.period_count)} periods`
      : null,
  });
}

function describeMemory(usage) {
  return createProperties({
    Limit: usage.memory_limit_bytes === undefined ? "none" : formatBytes(usage.memory_limit_bytes),
    Peak: formatBytes(usage.peak_memory_bytes),
    "Processes killed": usage.out_of_memory_kill_count || null,
  });
}

function createPanel(title, key, formatValue) {
  const series = [
    { key, label: "used" },
    { key: `reserved_${key}`, label: "reserved" },
  ];
  const chart = createChart(title, series, formatValue, MAX_SAMPLE_INTERVAL_MS);
  const details = createElement("div");
  return { chart, details, element: createCard(title, [chart.element, details], chart.legend) };
}

/** Returns `{element, poller}` for the charts of a task's CPU and memory. */
export function createUsageView(taskId) {
  const cpu = createPanel("CPU", "millis", formatMillicores);
  const memory = createPanel("Memory", "mib", formatMib);
  const panels = createElement("div", { class: "columns" }, cpu.element, memory.element);
  const element = createElement("div", { class: "contents" });

  async function refresh() {
    const { usage, error } = await fetchJson(`/v1/tasks/${taskId}/usage`);
    if (!usage) {
      element.replaceChildren(createMutedText(`Usage is unknown. ${formatMessage(error)}`));
      return;
    }
    if (!panels.isConnected) {
      element.replaceChildren(panels);
    }
    const samples = usage.samples.map((sample) => ({
      time: sample.time,
      millis: sample.cpu_millis,
      reserved_millis: usage.cpu_reserved_millis,
      mib: sample.memory_bytes / BYTES_PER_MIB,
      reserved_mib: usage.memory_reserved_bytes / BYTES_PER_MIB,
    }));
    const spanMs = Math.max(MIN_SPAN_MS, Date.parse(usage.time) - Date.parse(samples[0].time));
    cpu.chart.showSamples(samples, spanMs);
    memory.chart.showSamples(samples, spanMs);
    patchChildren(cpu.details, describeCpu(usage));
    patchChildren(memory.details, describeMemory(usage));
  }

  return { element, poller: { refresh, elements: [element], intervalMs: 5000 } };
}
