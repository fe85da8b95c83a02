// Draws every worker as one cell of a canvas, grouped by datacenter and coloured by load.

import { listWorkerConditions } from "./columns.js";
import { createCard, createSelect, getWorkerHash } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { computeFraction, formatCount, formatEnum, formatPercent } from "./format.js";

const TARGET_HEIGHT = 200;
const LABEL_HEIGHT = 22;
const GROUP_GAP = 20;
const MAX_COLUMN_COUNT = 3;
const CELL_PITCH = { min: 3, max: 28 };
const LEGEND = [
  ["load-scale", "0 to 100%"],
  ["warning", "takes no new tasks"],
  ["bad", "down or revoked"],
];
const COLOR_NAMES = ["load-idle", "load-full", "warning", "bad"];
const LOAD_FUNCTIONS = {
  cpu: (worker) => computeFraction(worker.used_cpu_millis, worker.cpu_millis),
  memory: (worker) => computeFraction(worker.used_memory_mib, worker.memory_mib),
};

/** The scale of loads is continuous, since a well-packed cluster has them in a narrow range. */
function computeColor(worker, resource, colors) {
  if (worker.status === "down" || worker.key_revoked) {
    return colors.bad;
  }
  if (listWorkerConditions(worker).some((condition) => condition !== "ready")) {
    return colors.warning;
  }
  const load = formatPercent(Math.min(1, LOAD_FUNCTIONS[resource](worker)));
  return `color-mix(in oklch, ${colors["load-full"]} ${load}, ${colors["load-idle"]})`;
}

/** Returns `{groups, pitch, cellsPerRow, height}`; a group is `{datacenter, workers, x, y}`. */
function computeLayout(workers, width) {
  const entries = [...Map.groupBy(workers, (worker) => worker.datacenter)].sort(([a], [b]) =>
    a.localeCompare(b),
  );
  const columnCount = Math.max(1, Math.min(MAX_COLUMN_COUNT, entries.length));
  const groupWidth = (width + GROUP_GAP) / columnCount - GROUP_GAP;
  const idealPitch = Math.floor(Math.sqrt((width * TARGET_HEIGHT) / Math.max(1, workers.length)));
  const pitch = Math.min(CELL_PITCH.max, Math.max(CELL_PITCH.min, idealPitch));
  const cellsPerRow = Math.max(1, Math.floor(groupWidth / pitch));
  const columnHeights = new Array(columnCount).fill(0);
  const groups = entries.map(([datacenter, members]) => {
    const column = columnHeights.indexOf(Math.min(...columnHeights));
    const y = columnHeights[column] + LABEL_HEIGHT;
    columnHeights[column] = y + Math.ceil(members.length / cellsPerRow) * pitch + GROUP_GAP / 2;
    return { datacenter, workers: members, x: Math.round(column * (groupWidth + GROUP_GAP)), y };
  });
  return { groups, pitch, cellsPerRow, groupWidth, height: Math.max(...columnHeights) };
}

/** Returns `{element, showWorkers}`. */
export function createWorkerMap() {
  let workers = [];
  let resource = "cpu";
  let layout = computeLayout(workers, 0);
  const tooltip = createElement("div", { class: "tooltip", hidden: true });
  const canvas = createElement("canvas", {
    role: "img",
    height: 0,
    mousemove: showTooltip,
    mouseleave: () => (tooltip.hidden = true),
    click: (event) => {
      const worker = findWorkerAt(event);
      if (worker) {
        location.hash = getWorkerHash(worker.name);
      }
    },
  });

  function findWorkerAt({ offsetX, offsetY }) {
    return layout.groups
      .map((group) => {
        const column = Math.floor((offsetX - group.x) / layout.pitch);
        const row = Math.floor((offsetY - group.y) / layout.pitch);
        return (
          column >= 0 &&
          column < layout.cellsPerRow &&
          group.workers[row * layout.cellsPerRow + column]
        );
      })
      .find(Boolean);
  }

  function showTooltip(event) {
    const worker = findWorkerAt(event);
    tooltip.hidden = !worker;
    canvas.style.cursor = worker ? "pointer" : "";
    if (worker) {
      const loads = Object.entries(LOAD_FUNCTIONS).map(
        ([name, getLoad]) => `${name} ${formatPercent(getLoad(worker))}`,
      );
      const conditions = listWorkerConditions(worker).map(formatEnum);
      const details = [...conditions, ...loads, `${formatCount(worker.task_count)} tasks`];
      patchChildren(
        tooltip,
        createElement("b", {}, worker.name),
        createElement("div", {}, details.join(" · ")),
      );
      tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 24)}px`;
      tooltip.style.top = `${event.clientY + 16}px`;
    }
  }

  function drawMap() {
    const width = canvas.clientWidth;
    layout = computeLayout(workers, width);
    const { pitch, cellsPerRow } = layout;
    const cellSize = pitch - Math.max(1, Math.floor(pitch / 8));
    canvas.setAttribute(
      "aria-label",
      `${formatCount(workers.length)} workers by allocated ${resource}`,
    );
    canvas.style.height = `${layout.height}px`;
    canvas.width = width * devicePixelRatio;
    canvas.height = layout.height * devicePixelRatio;
    const style = getComputedStyle(canvas);
    const colors = Object.fromEntries(
      COLOR_NAMES.map((name) => [name, style.getPropertyValue(`--${name}`)]),
    );
    const graphics = canvas.getContext("2d");
    graphics.scale(devicePixelRatio, devicePixelRatio);
    graphics.font = `12px ${style.fontFamily}`;
    for (const group of layout.groups) {
      graphics.fillStyle = style.getPropertyValue("--muted");
      const label = `${group.datacenter} · ${formatCount(group.workers.length)}`;
      graphics.fillText(label, group.x, group.y - 7, layout.groupWidth);
      group.workers.forEach((worker, index) => {
        graphics.fillStyle = computeColor(worker, resource, colors);
        const x = group.x + (index % cellsPerRow) * pitch;
        graphics.fillRect(x, group.y + Math.floor(index / cellsPerRow) * pitch, cellSize, cellSize);
      });
    }
  }

  const legend = createElement(
    "span",
    { class: "legend" },
    LEGEND.map(([name, label]) => createElement("span", { class: name }, label)),
  );
  const resourceSelect = createSelect(
    "resource",
    Object.keys(LOAD_FUNCTIONS),
    resource,
    (value) => {
      resource = value;
      drawMap();
    },
  );
  const body = createElement("div", { class: "worker-map" }, canvas, tooltip);
  return {
    element: createCard("Workers by allocation", body, legend, resourceSelect),
    showWorkers(newWorkers) {
      workers = newWorkers;
      drawMap();
    },
  };
}
