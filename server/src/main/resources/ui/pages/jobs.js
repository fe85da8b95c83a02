import { ALL_NAMESPACES, fetchAllPages } from "../api.js";
import { JOB_COLUMNS } from "../columns.js";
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

const fetchNamespaceNames = async () =>
  (await fetchAllPages("/v1/namespaces")).map(({ name }) => name);

export function createJobsPage(context) {
  const list = createPagedList(context, {
    title: "Jobs",
    path: "/v1/jobs",
    parameters: { namespace: ALL_NAMESPACES },
    columns: JOB_COLUMNS,
    filters: [
      { name: "search", label: "Name contains" },
      { name: "prefix", label: "Name starts with" },
      { name: "selector", label: "Labels, such as team=maps", inputEvent: "change" },
      { name: "namespace", label: "Any namespace", options: [], fetchOptions: fetchNamespaceNames },
      { name: "status", label: "Any status", options: JOB_STATUSES },
      { name: "type", label: "Any type", options: ["service", "batch", "system"] },
    ],
    emptyText: "No job matches.",
    intervalMs: 3000,
  });
  return { elements: [list.element], pollers: [list.poller] };
}
