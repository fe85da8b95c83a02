import { ALL_NAMESPACES, DEFAULT_NAMESPACE, fetchJson } from "../api.js";
import {
  createCard,
  createJobLink,
  createMutedText,
  createReleaseLink,
  createTable,
  createTaskLink,
  createWorkerLink,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatTime } from "../format.js";

const EVENT_LIMIT = 100;

const createSubjectLink = ({ job, release, namespace }) =>
  job ? createJobLink(job, namespace) : release && createReleaseLink(release, namespace);

const EVENT_COLUMNS = [
  { title: "Time", render: (event) => formatTime(event.time) },
  { title: "Type", render: (event) => event.type },
  { title: "Job or release", render: createSubjectLink },
  { title: "Task", render: (event) => event.task_id && createTaskLink(event.task_id) },
  { title: "Worker", render: (event) => event.worker && createWorkerLink(event.worker) },
  { title: "Message", style: "wide", render: (event) => createMutedText(event.message) },
];

export function createEventsPage(context) {
  const job = context.query.get("job");
  const worker = context.query.get("worker");
  const namespace = context.query.get("namespace") ?? (job ? DEFAULT_NAMESPACE : ALL_NAMESPACES);
  const body = createElement("div");

  let events = [];
  let cursor = null;

  // A filtered read without a cursor searches every retained entry, so it is not repeated.
  async function refresh() {
    const after = (job ?? worker) ? cursor : null;
    cursor = null;
    const parameters = { job, worker, namespace, after, limit: EVENT_LIMIT };
    const page = await fetchJson("/v1/events", parameters);
    events = (after ? [...events, ...page.events] : page.events).slice(-EVENT_LIMIT);
    cursor = after && page.events.length === EVENT_LIMIT ? null : page.cursor;
    patchChildren(
      body,
      createTable(EVENT_COLUMNS, events.toReversed(), "This server holds no such event."),
    );
  }

  const subject = job ?? worker;
  const elements = [createCard(subject ? `Latest events of ${subject}` : "Latest events", body)];
  return { elements, pollers: [{ refresh, elements }] };
}
