import { createActions } from "../actions.js";
import {
  ALL_NAMESPACES,
  encodePath,
  fetchAllPages,
  fetchJson,
  formatQuery,
  getSession,
  sendRequest,
} from "../api.js";
import { TASK_COLUMNS, listWorkerConditions } from "../columns.js";
import {
  createBadge,
  createCard,
  createHeading,
  createJobLink,
  createLink,
  createNotice,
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
  formatCount,
  formatDateTime,
  formatMemory,
  formatPercent,
} from "../format.js";
import { createPagedList } from "../list.js";
import { createWorkerMap } from "../worker-map.js";

const createStatusBadges = (worker) =>
  listWorkerConditions(worker).flatMap((condition) => [createBadge(condition), " "]);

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

const formatMeta = (worker) =>
  Object.entries(worker.meta)
    .map(([key, value]) => `${key}=${value}`)
    .join(" ");

const WORKER_COLUMNS = [
  { title: "Worker", render: (worker) => createWorkerLink(worker.name) },
  { title: "Status", render: createStatusBadges },
  { title: "Datacenter", render: (worker) => worker.datacenter },
  { title: "Meta", render: formatMeta },
  { title: "Address", render: (worker) => worker.address },
  { title: "CPU", render: createCpuAllocation },
  { title: "Memory", render: createMemoryAllocation },
  { title: "Tasks", style: "number", render: (worker) => worker.task_count },
];

const BLOCKING_TASK_COLUMNS = [
  { title: "Task", render: (task) => createTaskLink(task.id) },
  { title: "Job", render: (task) => createJobLink(task.job, task.namespace) },
  { title: "Reason", style: "wide", render: (task) => task.reason },
];

export function createWorkersPage(context) {
  const map = createWorkerMap();
  const list = createPagedList(context, {
    title: "Workers",
    path: "/v1/workers",
    columns: WORKER_COLUMNS,
    filters: [
      { name: "search", label: "Name contains" },
      { name: "datacenter", label: "Datacenter" },
      { name: "meta", label: "Meta, such as rack=r1", inputEvent: "change" },
      { name: "status", label: "Any status", options: ["ready", "disconnected", "down"] },
      { name: "drain", label: "Any drain state", options: ["draining", "drained", "none"] },
      { name: "sort", label: "Sort by name", options: ["cpu", "memory", "tasks"] },
    ],
    emptyText: "No worker matches.",
    intervalMs: 5000,
  });
  const refreshMap = async () => map.showWorkers(await fetchAllPages("/v1/workers"));
  return {
    elements: [map.element, list.element],
    pollers: [{ refresh: refreshMap, elements: [map.element], intervalMs: 5000 }, list.poller],
  };
}

function defineWorkerActions(name) {
  const path = encodePath`/v1/workers/${name}/drain`;
  const cordonPath = encodePath`/v1/workers/${name}/cordon`;
  const changeDrain = ({ drainDeadline }, method, body) =>
    sendRequest(method, path, {
      body,
      headers: drainDeadline
        ? { "if-match": `"${Date.parse(drainDeadline)}"` }
        : { "if-none-match": "*" },
    });
  return [
    {
      label: "Drain",
      permission: "drain",
      isAvailable: (worker) => worker.drain === "none",
      prepare: (worker) => ({
        question: `Move all tasks off ${name}? After the deadline, they stop even if that makes a job unavailable.`,
        fields: {
          Deadline: createElement("input", { name: "deadline", required: true, value: "1h" }),
        },
        send: (body) => changeDrain(worker, "POST", body),
      }),
    },
    {
      label: "End drain",
      permission: "drain",
      isAvailable: (worker) => worker.drain !== "none",
      prepare: (worker) => ({
        question: worker.cordoned
          ? `End the drain of ${name}? It stays cordoned.`
          : `Make ${name} eligible for tasks again?`,
        send: () => changeDrain(worker, "DELETE"),
      }),
    },
    {
      label: "Cordon",
      permission: "drain",
      isAvailable: (worker) => !worker.cordoned,
      prepare: () => ({
        question: `Place no new task on ${name}? Its tasks keep running.`,
        send: () => sendRequest("POST", cordonPath),
      }),
    },
    {
      label: "End cordon",
      permission: "drain",
      isAvailable: (worker) => worker.cordoned,
      prepare: () => ({
        question: `End the cordon of ${name}?`,
        send: () => sendRequest("DELETE", cordonPath),
      }),
    },
  ];
}

const describeDevices = ({ devices = {}, used_devices: usedDevices = {} }) =>
  Object.entries(devices)
    .map(([kind, count]) => `${usedDevices[kind] ?? 0}/${count} ${kind} in use`)
    .join(", ");

export function createWorkerPage(context, name) {
  const summary = createElement("div", { class: "contents" }, createHeading(name));
  const actions = createActions("admin", defineWorkerActions(name), () =>
    context.runRefresh(refresh),
  );
  const liveTasks = createElement("div", { class: "contents" });
  const attributes = createElement("div", { class: "contents" });
  const taskColumns = TASK_COLUMNS.filter((column) => column.title !== "Worker");
  const endedColumn = { title: "Ended", render: (task) => formatDateTime(task.ended_at) };
  const endedTasks = createPagedList(context, {
    title: "Lost and stopped tasks",
    path: "/v1/tasks",
    parameters: { namespace: ALL_NAMESPACES, worker: name, state: "stopped", newest_first: true },
    columns: taskColumns.map((column) => (column.title === "Started" ? endedColumn : column)),
    emptyText: "This server holds no record of a task that ended on the worker.",
    retention:
      "More tasks may have ended. A server keeps the first 100 that the worker lost until it is " +
      "ready again, and others only while their events are retained or their slot has no newer task.",
    intervalMs: 5000,
  });

  async function refresh() {
    const detail = await fetchJson(encodePath`/v1/workers/${name}`);
    const worker = detail.summary;
    const properties = createProperties({
      Datacenter: worker.datacenter,
      Address: worker.address,
      CPU: createCpuAllocation(worker),
      Memory: createMemoryAllocation(worker),
      Devices: describeDevices(worker),
      "Drain deadline": formatDateTime(detail.drain_deadline),
      Fault: detail.fault?.reason,
      "Avoided until": formatDateTime(detail.fault?.retry_at),
    });
    const tasksById = new Map(detail.tasks.map((task) => [task.id, task]));
    const blockingTasks = detail.blocking_tasks.map((task) => ({
      ...tasksById.get(task.id),
      ...task,
    }));
    patchChildren(
      summary,
      createHeading(
        name,
        createStatusBadges(worker),
        createLink(`#/events${formatQuery({ worker: name })}`, "Events"),
      ),
      createElement("section", { class: "card" }, properties),
    );
    actions.showSubject({ ...worker, drainDeadline: detail.drain_deadline });
    const hiddenCount = getSession()?.namespaces ? worker.task_count - detail.tasks.length : 0;
    patchChildren(
      liveTasks,
      hiddenCount > 0 &&
        createNotice("info", "Live tasks that this token cannot read:", formatCount(hiddenCount)),
      blockingTasks.length > 0 &&
        createCard("Tasks that block the drain", createTable(BLOCKING_TASK_COLUMNS, blockingTasks)),
      ((worker.status !== "down" && hiddenCount <= 0) || detail.tasks.length > 0) &&
        createCard("Tasks", createTable(taskColumns, detail.tasks, "The worker has no live task.")),
    );
    patchChildren(attributes, createCard("Attributes", createProperties(detail.attributes)));
  }

  const elements = [summary, actions.element, liveTasks];
  return {
    elements: [...elements, endedTasks.element, attributes],
    pollers: [{ refresh, elements: [...elements, attributes] }, endedTasks.poller],
  };
}
