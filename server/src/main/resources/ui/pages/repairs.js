import { formatDateTime, formatEnum, formatMessage } from "../format.js";
import { createPagedList } from "../list.js";

const REPAIR_COLUMNS = [
  { title: "Time", render: (repair) => formatDateTime(repair.recorded_at) },
  { title: "Kind", render: (repair) => formatEnum(repair.kind) },
  { title: "Server", style: "number", render: (repair) => repair.server_id },
  { title: "Subject", render: (repair) => repair.subject },
  { title: "Detail", style: "wide", render: (repair) => formatMessage(repair.detail) },
];

export function createRepairsPage(context) {
  const list = createPagedList(context, {
    title: "Repairs and rejections",
    path: "/v1/cluster/repairs",
    columns: REPAIR_COLUMNS,
    emptyText: "No record has been repaired or rejected.",
  });
  return { elements: [list.element], pollers: [list.poller] };
}
