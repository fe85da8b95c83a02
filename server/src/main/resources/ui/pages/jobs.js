import { encodePath, fetchJson, formatQuery } from "../api.js";
import { JOB_COLUMNS, TASK_COLUMNS, createTaskProgress, describeRollout } from "../columns.js";
import {
  createBadge,
  createCard,
  createHeading,
  createJobLink,
  createLink,
  createMutedText,
  createNotice,
  createProgress,
  createProperties,
  createTable,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatDateTime } from "../format.js";
import { createPagedList } from "../list.js";

const JOB_STATUSES = [
  "running",
  "pending",
  "blocked",
  "waiting",
  "crash_looping",
  "failed",
  "quarantined",
  "completed",
  "stopping",
  "stopped",
  "template",
];

const VERSION_COLUMNS = [
  {
    title: "Version",
    render: (revision) => [revision.version, " ", revision.stable && createBadge("stable")],
  },
  { title: "Submitted", render: (revision) => formatDateTime(revision.created_at) },
  {
    title: "Changes",
    style: "wide",
    render: (revision) => [
      revision.reverted_to_version &&
        createElement("div", {}, `Restores version ${revision.reverted_to_version}`),
      revision.changes.map((change) =>
        createElement(
          "div",
          {},
          change.field,
          " ",
          createMutedText(`${change.old_value ?? "unset"} → ${change.new_value ?? "unset"}`),
        ),
      ),
    ],
  },
];

export function createJobsPage(context) {
  const list = createPagedList(context, {
    title: "Jobs",
    path: "/v1/jobs",
    columns: JOB_COLUMNS,
    filters: [
      { name: "prefix", label: "Name starts with" },
      { name: "status", label: "Any status", options: JOB_STATUSES },
      { name: "type", label: "Any type", options: ["service", "batch", "system"] },
    ],
    emptyText: "No job matches.",
  });
  return { elements: [list.element], pollers: [{ refresh: list.refresh, intervalMs: 3000 }] };
}

function createJobSummary(detail) {
  const { summary: job, definition } = detail;
  const { rollout } = job;
  const childrenLink = createLink(
    `#/jobs${formatQuery({ prefix: `${job.name}@` })}`,
    "List children",
  );
  const properties = createProperties({
    Type: job.type,
    Version: job.version,
    Priority: job.priority,
    Resources: `${definition.resources.cpu} CPU, ${definition.resources.memory}`,
    Submitted: formatDateTime(job.updated_at),
    Finished: formatDateTime(detail.finished_at),
    "Next launch": formatDateTime(detail.next_launch_at),
    "Last child": detail.last_child && [createJobLink(detail.last_child), " · ", childrenLink],
    "Depends on": definition.depends_on?.length
      ? definition.depends_on.map((name) => [createJobLink(name), " "])
      : null,
    Tasks: createTaskProgress(job),
    Rollout: rollout && createBadge(rollout.status === "running" ? "in_progress" : rollout.status),
    "Rollout progress":
      rollout &&
      createProgress(rollout.healthy_count, rollout.desired_count, describeRollout(rollout)),
  });
  const failedVersion = rollout?.failed_version ?? rollout?.version;
  return [
    createHeading(
      job.name,
      createBadge(job.status),
      createLink(`#/events${formatQuery({ job: job.name })}`, "Events"),
    ),
    job.quarantine_reason && createNotice("bad", "Quarantined:", job.quarantine_reason),
    job.blocked_reason && createNotice("warning", "Blocked:", job.blocked_reason),
    job.crash_loop_reason && createNotice("bad", "Crash-looping:", job.crash_loop_reason),
    rollout?.wait_reason && createNotice("warning", "The rollout waits:", rollout.wait_reason),
    rollout?.detail &&
      createNotice("bad", `The rollout of version ${failedVersion} failed:`, rollout.detail),
    createElement("section", { class: "card" }, properties),
  ];
}

export function createJobPage(context, name) {
  const path = encodePath`/v1/jobs/${name}`;
  const summary = createElement("div", { class: "contents" }, createHeading(name));
  const definition = createElement("pre");
  const versions = createElement("div");
  const tasks = createPagedList(context, {
    title: "Tasks",
    path: `${path}/tasks`,
    columns: TASK_COLUMNS.filter((column) => column.title !== "Job"),
    filters: [
      {
        name: "state",
        label: "Any state",
        options: ["starting", "running", "stopping", "stopped"],
      },
    ],
    emptyText: "No task matches.",
  });

  async function refreshJob() {
    const [detail, revisions] = await Promise.all([fetchJson(path), fetchJson(`${path}/versions`)]);
    patchChildren(summary, createJobSummary(detail));
    patchChildren(definition, JSON.stringify(detail.definition, null, 2));
    patchChildren(versions, createTable(VERSION_COLUMNS, revisions.items));
  }

  return {
    elements: [
      summary,
      tasks.element,
      createElement(
        "div",
        { class: "columns" },
        createCard("Definition", definition),
        createCard("History", versions),
      ),
    ],
    pollers: [{ refresh: refreshJob }, { refresh: tasks.refresh }],
  };
}
