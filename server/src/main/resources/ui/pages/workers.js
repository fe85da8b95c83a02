import { encodePath, fetchAllPages, fetchJson, formatQuery } from "../api.js";
import { TASK_COLUMNS } from "../columns.js";
import {
  createBadge,
  createCard,
  createHeading,
  createJobLink,
  createLink,
  createProgress,
  createProperties,
  createTable,
  createTaskLink,
  createWorkerLink,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import {
  computeFraction,
  formatCores,
  formatDateTime,
  formatMemory,
  formatPercent,
} from "../format.js";
import { createPagedList } from "../list.js";
import { createWorkerMap } from "../worker-map.js";

const createStatusBadges = (worker) => [
  createBadge(worker.status),
  " ",
  worker.drain !== "none" && createBadge(worker.drain),
  " ",
  worker.faulty && createBadge("faulty"),
];

function createAllocation(used, total, formatAmount) {
  return createProgress(
    used,
    total,
    `${formatPercent(computeFraction(used, total))} of ${formatAmount(total)}`,
  );
}

const createCpuAllocation = (worker) =>
  createAllocation(worker.used_cpu_millis, worker.cpu_millis, formatCores);
const createMemoryAllocation = (worker) =>
  createAllocation(worker.used_memory_mib, worker.memory_mib, formatMemory);

const WORKER_COLUMNS = [
  { title: "Worker", render: (worker) => createWorkerLink(worker.name) },
  { title: "Status", render: createStatusBadges },
  { title: "Datacenter", render: (worker) => worker.datacenter },
  { title: "Address", render: (worker) => worker.address },
  { title: "CPU", render: createCpuAllocation },
  { title: "Memory", render: createMemoryAllocation },
  { title: "Tasks", style: "number", render: (worker) => worker.task_count },
];

const BLOCKING_TASK_COLUMNS = [
  { title: "Task", render: (task) => createTaskLink(task.id) },
  { title: "Job", render: (task) => createJobLink(task.job) },
  { title: "Reason", style: "wide", render: (task) => task.reason },
];

export function createWorkersPage(context) {
  const map = createWorkerMap();
  const list = createPagedList(context, {
    title: "Workers",
    path: "/v1/workers",
    columns: WORKER_COLUMNS,
    filters: [
      { name: "prefix", label: "Name starts with" },
      { name: "datacenter", label: "Datacenter" },
      { name: "status", label: "Any status", options: ["ready", "disconnected", "down"] },
    ],
    emptyText: "No worker matches.",
  });
  const refreshMap = async () => map.showWorkers(await fetchAllPages("/v1/workers"));
  return {
    elements: [map.element, list.element],
    pollers: [
      { refresh: refreshMap, intervalMs: 5000 },
      { refresh: list.refresh, intervalMs: 5000 },
    ],
  };
}

export function createWorkerPage(_context, name) {
  const content = createElement("div", { class: "contents" }, createHeading(name));

  async function refresh() {
    const detail = await fetchJson(encodePath`/v1/workers/${name}`);
    const worker = detail.summary;
    const properties = createProperties({
      Datacenter: worker.datacenter,
      Address: worker.address,
      CPU: createCpuAllocation(worker),
      Memory: createMemoryAllocation(worker),
      "Drain deadline": formatDateTime(detail.drain_deadline),
      Fault: detail.fault?.reason,
      "Avoided until": formatDateTime(detail.fault?.retry_at),
    });
    const taskColumns = TASK_COLUMNS.filter((column) => column.title !== "Worker");
    patchChildren(
      content,
      createHeading(
        name,
        createStatusBadges(worker),
        createLink(`#/events${formatQuery({ worker: name })}`, "Events"),
      ),
      createElement("section", { class: "card" }, properties),
      detail.blocking_tasks.length > 0 &&
        createCard(
          "Tasks that block the drain",
          createTable(BLOCKING_TASK_COLUMNS, detail.blocking_tasks),
        ),
      createCard("Attributes", createProperties(detail.attributes)),
      createCard("Tasks", createTable(taskColumns, detail.tasks, "The worker has no live task.")),
    );
  }

  return { elements: [content], pollers: [{ refresh }] };
}
