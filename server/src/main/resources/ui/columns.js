// The columns of the tables that appear on several pages.

import {
  createBadge,
  createJobLink,
  createMutedText,
  createProgress,
  createTaskLink,
  createWorkerLink,
} from "./components.js";
import { formatCount, formatDateTime, formatEnum } from "./format.js";

export function createTaskProgress(job) {
  if (job.status === "template" || job.status === "stopped") {
    return null;
  }
  const [count, label] =
    job.type === "batch" ? [job.tasks.completed, "done"] : [job.tasks.running, "running"];
  const unknown = job.tasks.unknown ? `, ${formatCount(job.tasks.unknown)} unknown` : "";
  return createProgress(
    count,
    job.count,
    `${formatCount(count)}/${formatCount(job.count)} ${label}${unknown}`,
  );
}

export function describeRollout(rollout) {
  const desiredCount = formatCount(rollout.desired_count);
  return `${formatCount(rollout.updated_count)}/${desiredCount} updated, ${formatCount(rollout.healthy_count)} healthy`;
}

/** A rollout that restores the stable version after a failure is "reverting", then "reverted". */
export function getRolloutStatus(rollout) {
  if (rollout.failed_version && rollout.status !== "failed") {
    return rollout.status === "succeeded" ? "reverted" : "reverting";
  }
  return rollout.status === "running" ? "in_progress" : rollout.status;
}

function describeJobCondition(job) {
  const { rollout } = job;
  const status = rollout ? getRolloutStatus(rollout) : "succeeded";
  return (
    job.quarantine_reason ??
    job.blocked_reason ??
    job.crash_loop_reason ??
    (status !== "succeeded" && `Rollout ${formatEnum(status)}: ${describeRollout(rollout)}`)
  );
}

export function describeTaskEnd(task) {
  const exitCode = task.exit_code ? `exit code ${task.exit_code}` : null;
  const reason = task.stop_reason ? formatEnum(task.stop_reason) : null;
  return [...new Set([reason, exitCode, task.detail])].filter(Boolean).join(", ");
}

const describeLease = (task) =>
  task.lease_ends_at &&
  `Its worker is silent; the lease ends ${formatDateTime(task.lease_ends_at)}`;

export function createTaskBadge(task) {
  if (task.state_unknown) {
    return createBadge("unknown");
  }
  return createBadge(task.state === "running" && task.healthy ? "healthy" : task.state);
}

export const listWorkerConditions = (worker) =>
  [
    worker.status,
    worker.drain !== "none" && worker.drain,
    worker.cordoned && "cordoned",
    worker.faulty && "faulty",
    worker.disk_pressure && "disk_pressure",
    worker.key_revoked && "revoked",
  ].filter(Boolean);

export const formatPorts = (ports) =>
  Object.entries(ports)
    .map(([name, port]) => `${name}=${port}`)
    .join(" ");

export const JOB_COLUMNS = [
  { title: "Job", render: (job) => createJobLink(job.name, job.namespace) },
  { title: "Status", render: (job) => createBadge(job.status) },
  { title: "Type", render: (job) => job.type },
  { title: "Priority", style: "number", render: (job) => job.priority },
  { title: "Version", style: "number", render: (job) => job.version },
  { title: "Tasks", render: createTaskProgress },
  { title: "Submitted", render: (job) => formatDateTime(job.updated_at) },
  { title: "Detail", style: "wide", render: (job) => createMutedText(describeJobCondition(job)) },
];

export const TASK_COLUMNS = [
  { title: "Task", render: (task) => createTaskLink(task.id) },
  { title: "State", render: createTaskBadge },
  { title: "Job", render: (task) => createJobLink(task.job, task.namespace) },
  { title: "Slot", style: "number", render: (task) => task.slot },
  { title: "Version", style: "number", render: (task) => task.job_version },
  { title: "Worker", render: (task) => createWorkerLink(task.worker) },
  { title: "Started", render: (task) => formatDateTime(task.started_at) },
  {
    title: "Detail",
    style: "wide",
    render: (task) =>
      createMutedText(describeLease(task) || describeTaskEnd(task) || formatPorts(task.ports)),
  },
];
