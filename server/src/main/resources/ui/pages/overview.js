import { ALL_NAMESPACES, fetchAllPages, fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { JOB_COLUMNS } from "../columns.js";
import {
  createBadge,
  createCard,
  createLink,
  createMutedText,
  createNotice,
  createSelect,
  createStatistic,
  createTable,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import {
  computeFraction,
  formatCores,
  formatCount,
  formatMemory,
  formatMessage,
  formatMillis,
  formatPercent,
} from "../format.js";
import { createWorkerMap } from "../worker-map.js";

const BLOCKED_JOB_LIMIT = 5;
const CHART_SPANS_MS = { "1 min": 60_000, "5 min": 300_000 };

function getServerStatus(server) {
  return server.reachable ? (server.serving ? "serving" : "not_serving") : "unreachable";
}

const formatServerCount = (server, field) => formatCount(server.reachable ? server[field] : null);

function createServerTable(cluster, repairs) {
  const countRepairs = (server) =>
    repairs.filter((repair) => repair.server_id === server.id).length;
  const columns = [
    { title: "Server", render: (server) => server.id },
    { title: "Address", render: (server) => `${server.host}:${server.http_port}` },
    { title: "Site", render: (server) => server.site },
    { title: "Role", render: (server) => createBadge(server.role) },
    { title: "Status", render: (server) => createBadge(getServerStatus(server)) },
    {
      title: "Applied index",
      style: "number",
      render: (server) => formatServerCount(server, "applied_index"),
    },
    { title: "Lag", style: "number", render: (server) => formatServerCount(server, "lag") },
    {
      title: "Plans",
      style: "number",
      render: (server) => formatServerCount(server, "plan_count"),
    },
    {
      title: "Workers",
      style: "number",
      render: (server) => formatServerCount(server, "worker_count"),
    },
    {
      title: "Repairs",
      style: "number",
      render: (server) => repairs && createLink("#/repairs", countRepairs(server)),
    },
    {
      title: "Detail",
      style: "wide",
      render: (server) =>
        createMutedText(
          server.unavailable_reason
            ? formatMessage(server.unavailable_reason)
            : server.id === cluster.server_id && "serves this page",
        ),
    },
  ];
  return createTable(columns, cluster.servers, "This server knows no members yet.");
}

/** A server also fails a linearizable read while it lags behind a quorum that works. */
function createStalenessNotice({ server_id: serverId, servers, job_count: jobCount }) {
  const totals =
    jobCount === undefined
      ? `Server ${serverId} has not been up to date since it started or for 5 minutes, so it shows no totals.`
      : `The totals in grey are the last that server ${serverId} knew.`;
  const voters = servers.filter((server) => server.role !== "non_voter");
  const reachesMajority = 2 * voters.filter((server) => server.reachable).length > voters.length;
  const servingIds = servers
    .filter((server) => server.id !== serverId && getServerStatus(server) === "serving")
    .map((server) => server.id);
  if (!reachesMajority && servingIds.length === 0) {
    return createNotice("bad", "No quorum.", totals);
  }
  const reason = servers.find((server) => server.id === serverId)?.unavailable_reason;
  return createNotice(
    "warning",
    `Server ${serverId} is not up to date${reason ? `: ${formatMessage(reason)}` : ""}.`,
    [totals, servingIds.length > 0 && ` Servers that are serving: ${servingIds.join(", ")}.`],
  );
}

function createClusterStatistics(cluster) {
  const servingCount = cluster.servers.filter(
    (server) => getServerStatus(server) === "serving",
  ).length;
  const leader = cluster.leader_id
    ? `leader ${cluster.leader_id}, term ${cluster.term}`
    : "no leader";
  return [
    createStatistic("Servers serving", `${servingCount}/${cluster.servers.length}`, leader),
    createElement(
      "div",
      { class: cluster.linearizable ? "contents" : "contents stale" },
      createStatistic(
        "Workers ready",
        formatCount(cluster.ready_worker_count),
        `of ${formatCount(cluster.worker_count)}`,
      ),
      createStatistic("Jobs", formatCount(cluster.job_count), createLink("#/jobs", "List jobs")),
      createStatistic("Tasks", formatCount(cluster.task_count), "live"),
    ),
  ];
}

function createAllocationStatistics(workers) {
  const liveWorkers = workers.filter((worker) => worker.status !== "down");
  const sumField = (field) => liveWorkers.reduce((sum, worker) => sum + worker[field], 0);
  const createAllocation = (label, field, formatAmount) =>
    createStatistic(
      label,
      formatPercent(computeFraction(sumField(`used_${field}`), sumField(field))),
      `of ${formatAmount(sumField(field))}`,
    );
  return [
    createAllocation("CPU allocated", "cpu_millis", formatCores),
    createAllocation("Memory allocated", "memory_mib", formatMemory),
  ];
}

export function createOverviewPage() {
  const [notices, servers, blockedJobs, clusterStatistics, allocationStatistics] = Array.from(
    { length: 5 },
    () => createElement("div", { class: "contents" }),
  );
  const latencySeries = [
    { key: "start_p50_ms", label: "p50" },
    { key: "start_p99_ms", label: "p99" },
  ];
  const queueSeries = [
    { key: "queued_job_count", label: "queued" },
    { key: "blocked_job_count", label: "blocked" },
  ];
  const latencyChart = createChart("Start latency", latencySeries, formatMillis);
  const queueChart = createChart("Queue depth", queueSeries, formatCount);
  const workerMap = createWorkerMap();
  const spanSelect = createSelect("span", Object.keys(CHART_SPANS_MS), "1 min", drawCharts);
  let samples = [];
  let cluster = null;
  let repairs = null;

  // The status is also available without a quorum, so it does not wait for any other request.
  async function refreshCluster() {
    cluster = await fetchJson("/v1/cluster");
    patchChildren(
      notices,
      cluster.placements_held &&
        createNotice(
          "warning",
          "Placements are held.",
          "After a restore or a forced recovery, no task is placed until every earlier lease has ended.",
        ),
      !cluster.linearizable && createStalenessNotice(cluster),
    );
    patchChildren(clusterStatistics, createClusterStatistics(cluster));
    patchChildren(servers, createServerTable(cluster, repairs));
  }

  async function refreshRepairs() {
    repairs = await fetchAllPages("/v1/cluster/repairs");
    patchChildren(servers, cluster && createServerTable(cluster, repairs));
  }

  async function refreshCharts() {
    ({ samples } = await fetchJson("/v1/cluster/activity"));
    drawCharts();
  }

  function drawCharts() {
    latencyChart.showSamples(samples, CHART_SPANS_MS[spanSelect.value]);
    queueChart.showSamples(samples, CHART_SPANS_MS[spanSelect.value]);
  }

  async function refreshWorkers() {
    const workers = await fetchAllPages("/v1/workers");
    patchChildren(allocationStatistics, createAllocationStatistics(workers));
    workerMap.showWorkers(workers);
  }

  async function refreshBlockedJobs() {
    const page = await fetchJson("/v1/jobs", {
      namespace: ALL_NAMESPACES,
      status: "blocked",
      limit: BLOCKED_JOB_LIMIT,
    });
    const link = createLink("#/jobs?status=blocked", `List all (${formatCount(page.total)})`);
    patchChildren(
      blockedJobs,
      page.total > 0 && createCard("Blocked jobs", createTable(JOB_COLUMNS, page.items), link),
    );
  }

  const charts = createElement(
    "div",
    { class: "columns" },
    createCard("Start latency", latencyChart.element, latencyChart.legend),
    createCard("Queue depth", queueChart.element, queueChart.legend, spanSelect),
  );
  const serverCard = createCard("Servers", servers);
  return {
    elements: [
      notices,
      createElement("div", { class: "statistics" }, clusterStatistics, allocationStatistics),
      charts,
      blockedJobs,
      workerMap.element,
      serverCard,
    ],
    pollers: [
      { refresh: refreshCluster, elements: [clusterStatistics, serverCard], intervalMs: 1000 },
      { refresh: refreshCharts, elements: [charts], intervalMs: 1000 },
      { refresh: refreshRepairs, elements: [], intervalMs: 5000 },
      {
        refresh: refreshWorkers,
        elements: [allocationStatistics, workerMap.element],
        intervalMs: 5000,
      },
      { refresh: refreshBlockedJobs, elements: [blockedJobs], intervalMs: 5000 },
    ],
  };
}
