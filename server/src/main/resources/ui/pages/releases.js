import { createActions } from "../actions.js";
import { ALL_NAMESPACES, DEFAULT_NAMESPACE, encodePath, fetchJson, sendRequest } from "../api.js";
import {
  createBadge,
  createCard,
  createHeading,
  createJobLink,
  createNotice,
  createProgress,
  createProperties,
  createReleaseLink,
  formatJobName,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatCount, formatDateTime, formatMessage } from "../format.js";
import { createPagedList } from "../list.js";

const UNFINISHED_STATUSES = ["running", "blocked", "awaiting_promotion"];

// The badge "running" has the colour of a healthy job.
const createStatusBadge = ({ status }) =>
  createBadge(status === "running" ? "in_progress" : status);
const formatNumber = (release) => `${release.revert ? "revert" : "apply"} ${release.number}`;

const createChangeProgress = ({ changes: { succeeded, total } }) =>
  createProgress(succeeded, total, `${formatCount(succeeded)}/${formatCount(total)}`);

const describeJobs = ({ jobs }) =>
  `${formatCount(jobs.create)} to create, ${formatCount(jobs.update)} to update, ` +
  `${formatCount(jobs.prune)} to prune, ${formatCount(jobs.unchanged)} unchanged`;

const RELEASE_COLUMNS = [
  { title: "Release", render: (release) => createReleaseLink(release.name, release.namespace) },
  { title: "Status", render: createStatusBadge },
  { title: "Latest", render: formatNumber },
  { title: "Changes done", render: createChangeProgress },
  { title: "Started", render: (release) => formatDateTime(release.started_at) },
  { title: "Token", render: (release) => release.token },
  { title: "Jobs", style: "wide", render: describeJobs },
];

const CHANGE_COLUMNS = [
  { title: "Job", render: (change) => createJobLink(change.name, change.namespace) },
  { title: "Action", render: (change) => change.action },
  { title: "Status", render: (change) => createBadge(change.status) },
  { title: "Version", style: "number", render: (change) => change.version },
  {
    title: "Detail",
    style: "wide",
    render: (change) => change.detail && formatMessage(change.detail),
  },
];

export function createReleasesPage(context) {
  const list = createPagedList(context, {
    title: "Releases",
    path: "/v1/releases",
    parameters: { namespace: ALL_NAMESPACES },
    columns: RELEASE_COLUMNS,
    emptyText: "There is no release. `tiller apply DIR` creates one.",
  });
  return { elements: [list.element], pollers: [list.poller] };
}

/** Each request names the number that its dialog showed, so it cannot hit a later apply. */
function defineReleaseActions(path, title) {
  const defineAction = (label, isAvailable, describe) => ({
    label,
    isAvailable,
    prepare: (release) => ({
      question: describe(release),
      send: () =>
        sendRequest("POST", `${path}/${label.toLowerCase()}`, {
          parameters: { namespace: release.namespace, expected_number: release.number },
        }),
    }),
  });
  return [
    defineAction(
      "Promote",
      (release) => release.status === "awaiting_promotion",
      (release) => `Promote all canaries of ${formatNumber(release)} of ${title}?`,
    ),
    defineAction(
      "Halt",
      (release) => UNFINISHED_STATUSES.includes(release.status),
      (release) =>
        `Halt ${formatNumber(release)} of ${title}? Rollouts that have begun will continue.`,
    ),
    defineAction(
      "Revert",
      (release) => release.undo_number && (!release.revert || release.status === "halted"),
      (release) =>
        `Return every job of ${title} to what it was before apply ${release.undo_number}? ` +
        "The jobs that it has created since are deleted.",
    ),
  ];
}

function createReleaseSummary(release, title) {
  const properties = createProperties({
    Latest: formatNumber(release),
    Token: release.token,
    Jobs: describeJobs(release),
    "Changes done": createChangeProgress(release),
    "In progress": formatCount(release.changes.active),
    "Max parallel jobs": formatCount(release.max_parallel_jobs),
    Started: formatDateTime(release.started_at),
    Finished: formatDateTime(release.finished_at),
  });
  return [
    createHeading(title, createStatusBadge(release)),
    release.detail && createNotice("bad", "Halted:", formatMessage(release.detail)),
    createCard("Progress", properties),
  ];
}

export function createReleasePage(context, name) {
  const path = encodePath`/v1/releases/${name}`;
  const namespace = context.query.get("namespace") ?? DEFAULT_NAMESPACE;
  const title = formatJobName(name, namespace);
  const summary = createElement("div", { class: "contents" }, createHeading(title));
  const actions = createActions("deploy", defineReleaseActions(path, title), () =>
    context.runRefresh(refresh),
  );
  const changes = createPagedList(context, {
    title: "Changes",
    path: `${path}/changes`,
    parameters: { namespace },
    columns: CHANGE_COLUMNS,
    emptyText: "No job changes.",
  });

  async function refresh() {
    const release = await fetchJson(path, { namespace });
    patchChildren(summary, createReleaseSummary(release, title));
    actions.showSubject(release);
  }

  return {
    elements: [summary, actions.element, changes.element],
    pollers: [{ refresh, elements: [summary, actions.element] }, changes.poller],
  };
}
