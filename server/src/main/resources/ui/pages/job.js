import { createActions } from "../actions.js";
import {
  DEFAULT_NAMESPACE,
  encodePath,
  fetchAllPages,
  fetchJson,
  formatQuery,
  sendRequest,
} from "../api.js";
import {
  TASK_COLUMNS,
  createTaskProgress,
  describeRollout,
  getRolloutStatus,
} from "../columns.js";
import {
  createBadge,
  createCard,
  createHeading,
  createJobLink,
  createLink,
  createNotice,
  createProgress,
  createProperties,
  createSelect,
  createTaskLink,
  formatJobName,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatDateTime, formatMessage } from "../format.js";
import { createHistoryTable } from "../job-history.js";
import { createPagedList } from "../list.js";

/** The odd parts of the split are the ids that follow "task". */
const linkTaskIds = (text) =>
  text.split(/(?<=^task )(\d+)/).map((part, index) => (index % 2 ? createTaskLink(part) : part));

function createRolloutFailure(rollout, revisions) {
  const detail = linkTaskIds(formatMessage(rollout.detail));
  if (!rollout.failed_version) {
    return rollout.status === "succeeded"
      ? createNotice("info", "The rollout recovered from a failure:", detail)
      : createNotice("bad", `The rollout of version ${rollout.version} failed:`, detail);
  }
  const restored = revisions.find(({ version }) => version === rollout.version);
  const target = restored ? `version ${restored.reverted_to_version}` : "the stable version";
  const [tone, outcome] = {
    reverted: ["warning", `Reverted to ${target}.`],
    reverting: ["warning", `Reverting to ${target}.`],
    failed: ["bad", `The revert to ${target} failed.`],
  }[getRolloutStatus(rollout)];
  const cause = tone === "bad" ? "" : `The rollout of version ${rollout.failed_version} failed: `;
  return createNotice(tone, outcome, [cause, detail]);
}

function describeResources({ cpu, memory, devices = {}, cluster = {} }) {
  const counts = [devices, cluster].flatMap(Object.entries);
  return [`${cpu} CPU`, memory, ...counts.map(([name, count]) => `${count} ${name}`)].join(", ");
}

function createJobSummary(detail, revisions) {
  const { summary: job, definition } = detail;
  const { rollout, namespace } = job;
  const childrenLink = createLink(
    `#/jobs${formatQuery({ prefix: `${job.name}@`, namespace })}`,
    "List children",
  );
  const properties = createProperties({
    Namespace: namespace,
    Type: job.type,
    Version: job.version,
    Priority: job.priority,
    Labels:
      job.labels &&
      Object.entries(job.labels)
        .map(([key, value]) => `${key}=${value}`)
        .join(", "),
    Resources: describeResources(definition.resources),
    Submitted: formatDateTime(job.updated_at),
    Finished: formatDateTime(detail.finished_at),
    "Next launch": formatDateTime(detail.next_launch_at),
    "Last child": detail.last_child && [
      createJobLink(detail.last_child, namespace),
      " · ",
      childrenLink,
    ],
    "Depends on": definition.depends_on?.length
      ? definition.depends_on.map((name) => [createJobLink(name, namespace), " "])
      : null,
    Tasks: createTaskProgress(job),
    Rollout: rollout && createBadge(getRolloutStatus(rollout)),
    "Rollout progress":
      rollout &&
      createProgress(rollout.healthy_count, rollout.desired_count, describeRollout(rollout)),
  });
  return [
    createHeading(
      formatJobName(job.name, namespace),
      createBadge(job.status),
      createLink(`#/events${formatQuery({ job: job.name, namespace })}`, "Events"),
    ),
    job.quarantine_reason && createNotice("bad", "Quarantined:", job.quarantine_reason),
    job.blocked_reason && createNotice("warning", "Blocked:", job.blocked_reason),
    job.crash_loop_reason && createNotice("bad", "Crash-looping:", job.crash_loop_reason),
    rollout?.wait_reason && createNotice("warning", "The rollout waits:", rollout.wait_reason),
    rollout?.detail && createRolloutFailure(rollout, revisions),
    createElement("section", { class: "card" }, properties),
  ];
}

const isStopped = (job) => job.status === "stopped" || job.status === "stopping";

function describeRevertEffect(job) {
  if (isStopped(job)) {
    return "The job is stopped, and a revert starts it again.";
  }
  return job.type === "batch" && job.tasks.completed + job.tasks.failed > 0
    ? "Tasks that have finished may run again."
    : "";
}

/** A child keeps running when its template stops. */
async function stopChildren({ name, namespace }) {
  const children = await fetchAllPages("/v1/jobs", { namespace, prefix: `${name}@` });
  for (const child of children) {
    if (!["completed", "failed", "stopping", "stopped"].includes(child.status)) {
      await sendRequest("DELETE", encodePath`/v1/jobs/${child.name}`, { parameters: { namespace } });
    }
  }
}

/** The subject of these actions is `{job, revisions, hasChildren}`. */
function defineJobActions(path, title) {
  const sendChange = (job, method, suffix, body, parameters) =>
    sendRequest(method, path + suffix, {
      parameters: { namespace: job.namespace, ...parameters },
      headers: { "if-match": job.entityTag },
      body,
    });
  const prepareRevert = ({ job, revisions }) => {
    const earlier = revisions.slice(1);
    const versions = ["", ...earlier.map(({ version }) => String(version))];
    // The history tells only of the latest rollout that succeeded.
    const stable = revisions.find((revision) => revision.stable);
    const preferred = stable === revisions[0] ? stable.reverted_to_version : stable?.version;
    const select = createSelect("version", versions, String(preferred), () => {}, "Select a version");
    select.required = true;
    return {
      question:
        `Replace version ${job.version} of ${title} with an earlier definition? ` +
        describeRevertEffect(job),
      fields: { Version: select },
      send: ({ version }) => sendChange(job, "POST", "/revert", { version: Number(version) }),
    };
  };
  return [
    {
      label: "Promote",
      isAvailable: ({ job }) => job.rollout?.status === "awaiting_promotion",
      prepare: ({ job }) => ({
        question: `Roll version ${job.version} of ${title} out to all its tasks?`,
        send: () => sendChange(job, "POST", "/promote"),
      }),
    },
    {
      label: "Scale",
      permission: "scale",
      isAvailable: ({ job }) => job.type !== "system" && !isStopped(job),
      prepare: ({ job }) => ({
        question: `Change the task count of ${title}, which is ${job.count}?`,
        fields: {
          Count: createElement("input", {
            name: "count",
            type: "number",
            min: 0,
            required: true,
            value: job.count,
          }),
        },
        send: ({ count }) => sendChange(job, "POST", "/scale", { count: Number(count) }),
      }),
    },
    {
      label: "Restart",
      isAvailable: ({ job }) => job.status !== "template" && !isStopped(job),
      prepare: ({ job }) => ({
        question:
          job.type === "batch"
            ? `Run every task of ${title} again, including those that have completed?`
            : `Replace every task of ${title} by a rollout?`,
        send: () => sendChange(job, "POST", "/restart"),
      }),
    },
    {
      label: "Restart failed",
      isAvailable: ({ job }) =>
        job.type === "batch" && !isStopped(job) && (job.status === "failed" || job.tasks.failed > 0),
      prepare: ({ job }) => ({
        question: `Run the failed slots of ${title} again? Completed slots stay completed.`,
        send: () => sendChange(job, "POST", "/restart", undefined, { failed: true }),
      }),
    },
    { label: "Revert", isAvailable: ({ revisions }) => revisions.length > 1, prepare: prepareRevert },
    {
      label: "Stop",
      // A stopped template can still have children, for example after an interrupted stop.
      isAvailable: ({ job, hasChildren }) => !isStopped(job) || hasChildren,
      prepare: ({ job, hasChildren }) => {
        let { entityTag } = job;
        const includesChildren = job.status === "template" || hasChildren;
        return {
          question:
            `Stop every task of ${title}${includesChildren ? " and of its children" : ""}? ` +
            "Its definition and history are kept.",
          send: async () => {
            const response = await sendChange({ ...job, entityTag }, "DELETE", "");
            // A second confirmation, after a child's stop has failed, expects the stopped version.
            entityTag = entityTag.replace(/\d+/, (await response.json()).version);
            if (includesChildren) {
              await stopChildren(job);
            }
          },
        };
      },
    },
  ];
}

export function createJobPage(context, name) {
  const path = encodePath`/v1/jobs/${name}`;
  const namespace = context.query.get("namespace") ?? DEFAULT_NAMESPACE;
  const title = formatJobName(name, namespace);
  const summary = createElement("div", { class: "contents" }, createHeading(title));
  const actions = createActions("deploy", defineJobActions(path, title), () =>
    context.runRefresh(refreshJob),
  );
  const definition = createElement("pre");
  const versions = createElement("div");
  const cards = [createCard("History", versions), createCard("Definition", definition)];
  const tasks = createPagedList(context, {
    title: "Tasks",
    path: `${path}/tasks`,
    parameters: { namespace, newest_first: true },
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
  let shownHistory = null;

  async function refreshJob() {
    const [response, { items: revisions }] = await Promise.all([
      sendRequest("GET", path, { parameters: { namespace } }),
      fetchJson(`${path}/versions`, { namespace }),
    ]);
    const detail = await response.json();
    patchChildren(summary, createJobSummary(detail, revisions));
    // A compressing proxy marks the tag as weak, and If-Match matches no weak tag.
    const entityTag = response.headers.get("etag").replace("W/", "");
    const job = { ...detail.summary, entityTag };
    actions.showSubject({ job, revisions, hasChildren: Boolean(detail.last_child) });
    patchChildren(definition, JSON.stringify(detail.definition, null, 2));
    // Comparing long files is slow, so only a changed history is rendered.
    const stopVersion = isStopped(job) ? job.version : null;
    const historyKey = [
      stopVersion,
      revisions.map((item) => [item.version, item.created_at, item.stable]),
    ].join();
    if (historyKey !== shownHistory) {
      shownHistory = historyKey;
      patchChildren(versions, createHistoryTable(revisions, stopVersion));
    }
  }

  return {
    elements: [summary, actions.element, tasks.element, ...cards],
    pollers: [
      { refresh: refreshJob, elements: [summary, actions.element, ...cards] },
      tasks.poller,
    ],
  };
}
