import { fetchAllPages, fetchJson } from "../api.js";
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
  formatMillis,
  formatPercent,
} from "../format.js";
import { createWorkerMap } from "../worker-map.js";

const BLOCKED_JOB_LIMIT = 5;
const CHART_SPANS_MS = { "1 min": 60_000, "5 min": 300_000 };

function getServerStatus(server) {
  return server.reachable ? (server.serving ? "serving" : "not_serving") : "unreachable";
}

function createServerTable(cluster, repairs) {
  const countRepairs = (server) =>
    repairs.filter((repair) => repair.server_id === server.id).length;
  const columns = [
    { title: "Server", render: (server) => server.id },
    { title: "Address", render: (server) => `${server.host}:${server.http_port}` },
    { title: "Role", render: (server) => createBadge(server.role) },
    { title: "Status", render: (server) => createBadge(getServerStatus(server)) },
    {
      title: "Applied index",
      style: "number",
      render: (server) => formatCount(server.applied_index),
    },
    { title: "Lag", style: "number", render: (server) => formatCount(server.lag) },
    { title: "Plans", style: "number", render: (server) => formatCount(server.plan_count) },
    { title: "Workers", style: "number", render: (server) => formatCount(server.worker_count) },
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
          server.unavailable_reason ?? (server.id === cluster.server_id && "serves this page"),
        ),
    },
  ];
  return createTable(columns, cluster.servers, "This server knows no members yet.");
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
    createStatistic(
      "Workers ready",
      formatCount(cluster.ready_worker_count),
      `of ${formatCount(cluster.worker_count)}`,
    ),
    createStatistic("Jobs", formatCount(cluster.job_count), createLink("#/jobs", "List jobs")),
    createStatistic("Tasks", formatCount(cluster.task_count), "live"),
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
      !cluster.linearizable &&
        createNotice(
          "bad",
          "No quorum.",
          `These figures are the last that server ${cluster.server_id} knew.`,
        ),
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
    const page = await fetchJson("/v1/jobs", { status: "blocked", limit: BLOCKED_JOB_LIMIT });
    const link = createLink("#/jobs?status=blocked", `List all (${formatCount(page.total)})`);
    patchChildren(
      blockedJobs,
      page.total > 0 && createCard("Blocked jobs", createTable(JOB_COLUMNS, page.items), link),
    );
  }

  return {
    elements: [
      notices,
      createElement("div", { class: "statistics" }, clusterStatistics, allocationStatistics),
      createElement(
        "div",
        { class: "columns" },
        createCard("Start latency", latencyChart.element, latencyChart.legend),
        createCard("Queue depth", queueChart.element, queueChart.legend, spanSelect),
      ),
      blockedJobs,
      workerMap.element,
      createCard("Servers", servers),
    ],
    pollers: [
      { refresh: refreshCluster, intervalMs: 1000 },
      { refresh: refreshCharts, intervalMs: 1000 },
      { refresh: refreshRepairs, intervalMs: 5000 },
      { refresh: refreshWorkers, intervalMs: 5000 },
      { refresh: refreshBlockedJobs, intervalMs: 5000 },
    ],
  };
}
