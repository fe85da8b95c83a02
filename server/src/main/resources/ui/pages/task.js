import { fetchJson } from "../api.js";
import { createTaskBadge, describeTaskEnd, formatPorts } from "../columns.js";
import {
  createHeading,
  createJobLink,
  createProperties,
  createWorkerLink,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatDateTime } from "../format.js";
import { createLogView } from "../log-view.js";
import { createUsageView } from "../usage-view.js";

export function createTaskPage(_context, taskId) {
  const summary = createElement("div", { class: "contents" }, createHeading(`Task ${taskId}`));
  const usage = createUsageView(taskId);
  const logs = ["stdout", "stderr"].map((stream) => createLogView(taskId, stream));

  async function refreshTask() {
    const task = await fetchJson(`/v1/tasks/${taskId}`);
    const properties = createProperties({
      Job: createJobLink(task.job, task.namespace),
      Slot: task.slot,
      Version: task.job_version,
      Worker: createWorkerLink(task.worker),
      Ports: formatPorts(task.ports),
      Devices: task.devices?.join(", "),
      Started: formatDateTime(task.started_at),
      "Lease ends": formatDateTime(task.lease_ends_at),
      Ended: formatDateTime(task.ended_at),
      [task.stop_reason ? "Stop reason" : "Detail"]: describeTaskEnd(task),
      "Consecutive failures": task.failure_count || null,
    });
    patchChildren(
      summary,
      createHeading(`Task ${taskId}`, createTaskBadge(task)),
      createElement("section", { class: "card" }, properties),
    );
  }

  return {
    elements: [summary, usage.element, ...logs.map((log) => log.element)],
    pollers: [
      { refresh: refreshTask, elements: [summary], intervalMs: 5000 },
      usage.poller,
      ...logs.map((log) => log.poller),
    ],
  };
}
