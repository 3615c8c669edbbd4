// Polls /status and draws it.

import { createChart, createElement, patchChildren, patchTable, patchText } from "./render.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];
const ABSENT = "–";

const getElement = (id) => document.getElementById(id);
const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const formatCount = (value) => (value === null ? ABSENT : countFormat.format(value));
const formatRate = (value) => (value < 100 ? value.toFixed(1) : formatCount(value));
const formatRatio = (value) => `${(value * 100).toFixed(0)}%`;
const formatSeconds = (value) => (value < 1 ? `${Math.round(value * 1000)} ms` : `${value.toFixed(2)} s`);
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
const divide = (amount, limit) => (limit > 0 ? amount / limit : 0);
const addNumbers = (values) => values.reduce((sum, value) => sum + value, 0);
const compareText = new Intl.Collator("en", { numeric: true }).compare;
const describeLocation = ({ zone, domain }) => [zone, domain].filter(Boolean).join("/");
const sortNodes = (nodes) =>
  nodes.toSorted((left, right) => compareAreas(left, right) || compareText(left.name, right.name));
// A zone precedes its domains.
const compareAreas = (left, right) =>
  compareText(left.zone ?? "", right.zone ?? "") || compareText(left.domain ?? "", right.domain ?? "");

// The states of workers, gateways and schedulers that are not normal.
const SEVERITIES = {
  lost: "critical",
  disconnected: "critical",
  suspended: "critical",
  silent: "critical",
  unready: "critical",
  degraded: "warning",
  overloaded: "warning",
  withdrawn: "warning",
  incomplete: "warning",
  draining: "draining",
  stopped: "muted",
  unknown: "muted",
};
const getSeverity = (node) => SEVERITIES[node.condition] ?? "";
const isAbsent = (node) => (node.absent_seconds ?? null) !== null;

let latestStatus = null;
let receivedAt = null;

function describeState(node) {
  if (node.degradation) return `${node.condition}: ${node.degradation}`;
  if (!isAbsent(node)) return node.condition;
  const seconds = node.absent_seconds;
  const [unit, length] = seconds < 120 ? ["s", 1] : seconds < 7200 ? ["min", 60] : ["h", 3600];
  const time = formatTime(receivedAt - seconds * 1000);
  return `${node.condition}, last seen ${time} (${Math.floor(seconds / length)} ${unit} ago)`;
}

const CHARTS = [
  {
    title: "Goodput, requests/s",
    format: formatRate,
    series: [
      ["good", "green", (sample) => sample.good_rate],
      ["offered", "muted", (sample) => sample.completed_rate + sample.refused_rate + sample.failed_rate],
    ],
  },
  {
    title: "Time to first token",
    format: formatSeconds,
    series: [
      ["p50", "blue", (sample) => sample.first_token_p50_seconds],
      ["p99", "orange", (sample) => sample.first_token_p99_seconds],
    ],
  },
  {
    title: "Not good, requests/s",
    format: formatRate,
    series: [
      ["refused", "orange", (sample) => sample.refused_rate],
      ["failed", "red", (sample) => sample.failed_rate],
      ["slow", "blue", (sample) => sample.completed_rate - sample.good_rate],
    ],
  },
  {
    title: "Token hit ratio",
    format: formatRatio,
    maximum: 1,
    series: [
      ["total", "green", (sample) => sample.hit_ratio],
      ["DRAM", "blue", (sample) => (sample.hit_ratio === null ? null : sample.hit_ratio - sample.ssd_hit_ratio)],
      ["SSD", "orange", (sample) => sample.ssd_hit_ratio],
    ],
  },
];

const WORKER_METRICS = {
  Load: ({ usage }) => usage.load_ratio,
  "Link out": ({ usage }) => usage.egress_ratio,
  "Link in": ({ usage }) => usage.ingress_ratio,
  DRAM: ({ usage }) => divide(usage.dram_used_bytes, usage.dram_capacity_bytes),
  SSD: ({ usage }) => divide(usage.ssd_used_bytes, usage.ssd_capacity_bytes),
};

const isSwitching = (worker) => worker.next_role !== null && !isAbsent(worker);
let hasSeveralDeployments = false;

function describeRole(worker) {
  const role = isSwitching(worker) ? `${worker.role} → ${worker.next_role}` : worker.role;
  return hasSeveralDeployments ? `${role} of ${worker.deployment}` : role;
}

const describeNode = (node) => [node.name, describeLocation(node)].filter(Boolean).join(" · ");

const createNodeTable = (kind, textColumns, figureColumns) => ({
  columns: { Name: describeNode, ...textColumns, State: describeState, ...figureColumns },
  textColumnCount: Object.keys(textColumns).length + 2,
  getKey: (node) => node.address,
  getClassName: getSeverity,
  emptyText: `No ${kind}.`,
});

const WORKER_FIGURES = {
  ...Object.fromEntries(
    Object.entries(WORKER_METRICS).map(([name, getRatio]) => [name, (worker) => formatRatio(getRatio(worker))]),
  ),
  "Queued tokens": ({ role, usage }) => (role === "prefill" ? formatCount(usage.queued_prefill_tokens) : ""),
  Sequences: ({ role, usage }) => (role === "decode" ? formatCount(usage.running_sequences) : ""),
  "Report age": (worker) => formatSeconds(worker.report_age_seconds),
};

const WORKER_TABLE = createNodeTable(
  "worker",
  { Address: (worker) => worker.address, Role: describeRole },
  Object.fromEntries(
    Object.entries(WORKER_FIGURES).map(([name, getText]) => [
      name,
      (worker) => (isAbsent(worker) ? ABSENT : getText(worker)),
    ]),
  ),
);

const GATEWAY_TABLE = createNodeTable(
  "gateway has connected to this scheduler",
  {},
  {
    Workers: (gateway) => formatCount(gateway.connected_worker_count),
    "In progress": (gateway) => formatCount(gateway.active_request_count),
    Completed: ({ outcomes }) => formatCount(outcomes.completed_count),
    Refused: ({ outcomes }) => formatCount(addNumbers(Object.values(outcomes.refused_counts))),
    Failed: ({ outcomes }) => formatCount(outcomes.failed_count),
  },
);

const SCHEDULER_TABLE = createNodeTable("scheduler", {}, { Workers: (node) => formatCount(node.active_worker_count) });

const formatShare = (value) => (value === null ? ABSENT : `${(value * 100).toFixed(1)}%`);
const formatLatency = (value) => (value === null ? ABSENT : formatSeconds(value));

function getDeploymentSeverity(deployment) {
  const counts = [deployment.prefill_worker_count, deployment.decode_worker_count];
  if (deployment.is_model_unavailable) return "critical";
  return counts.includes(0) && (addNumbers(counts) > 0 || deployment.fixed_share > 0) ? "warning" : "";
}

const DEPLOYMENT_TABLE = {
  columns: {
    Deployment: (deployment) => deployment.label,
    Workers: (deployment) => `${deployment.prefill_worker_count}+${deployment.decode_worker_count}`,
    Share: (deployment) => formatShare(deployment.share),
    "Fixed share": (deployment) => formatShare(deployment.fixed_share),
    "Completed/s": ({ recent_traffic: traffic }) => formatRate(traffic.completed_rate),
    "Failed/s": ({ recent_traffic: traffic }) => formatRate(traffic.failed_rate),
    Good: ({ recent_traffic: traffic }) => formatShare(traffic.good_ratio),
    "p50 TTFT": ({ recent_traffic: traffic }) => formatLatency(traffic.first_token_p50_seconds),
    "p99 TTFT": ({ recent_traffic: traffic }) => formatLatency(traffic.first_token_p99_seconds),
    Hits: ({ recent_traffic: traffic }) => formatShare(traffic.hit_ratio),
  },
  textColumnCount: 1,
  getKey: (deployment) => deployment.label,
  getClassName: getDeploymentSeverity,
  emptyText: "",
};

const formatAvailability = (pool) => `${formatCount(pool.available_count)} of ${formatCount(pool.worker_count)}`;

function formatLink(usage) {
  if (!usage) return ABSENT;
  if (usage.is_cut) return "cut";
  const exponent = BYTE_UNITS.findLastIndex((_, index) => index === 0 || usage.bytes_per_second >= 1000 ** index);
  const rate = `${formatRate(usage.bytes_per_second / 1000 ** exponent)} ${BYTE_UNITS[exponent]}/s`;
  return `${formatRatio(usage.utilization)} of ${rate}${usage.is_measured ? "" : ", assumed"}`;
}

const findLink = (area) => latestStatus.links.find((link) => link.zone === area.zone && link.domain === area.domain);

function getAreaSeverity(area) {
  const { prefill, decode } = area;
  if (findLink(area)?.outbound.is_cut) return "critical";
  const availableCount = prefill.available_count + decode.available_count;
  if (availableCount === prefill.worker_count + decode.worker_count) return "";
  return availableCount === 0 ? "critical" : "warning";
}

const AREA_TABLE = {
  columns: {
    Name: (area) => (area.domain ?? area.zone) || "(unnamed)",
    "Prefill available": (area) => formatAvailability(area.prefill),
    "Prefill load": (area) => formatRatio(area.prefill.mean_load_ratio),
    "Decode available": (area) => formatAvailability(area.decode),
    "Decode load": (area) => formatRatio(area.decode.mean_load_ratio),
    "Uplink out": (area) => formatLink(findLink(area)?.outbound),
    "Uplink in": (area) => formatLink(findLink(area)?.inbound),
  },
  textColumnCount: 1,
  getKey: (area) => JSON.stringify([area.zone, area.domain]),
  getClassName: (area) => `${area.domain === null ? "zone" : "domain"} ${getAreaSeverity(area)}`,
  emptyText: "No worker has a zone or a domain.",
};

const REFUSAL_CAUSES = {
  prefill_overload: "Prefill queues, links or SSDs would make the first token late.",
  decode_overload: "No decode worker has the memory or the step time.",
  over_fair_share: "Other tenants or higher-ranked requests fill an overloaded resource.",
  deadline_too_short: "The request's own deadline cannot be met.",
  no_spare_capacity: "A flex request would wait too long for spare capacity. It misses no target.",
  rate_limit_exceeded: "The tenant has reached a rate limit. The good share leaves these out.",
  workers_busy: "The planned workers rejected it.",
  scheduler_overload: "Requests arrive faster than the scheduler plans them.",
  gateway_overload: "A gateway is out of connections, memory or CPU time.",
  unavailable: "No scheduler, or no worker of one role, is available.",
};

const REFUSAL_TABLE = {
  columns: {
    Reason: (refusal) => refusal.reason,
    Cause: (refusal) => REFUSAL_CAUSES[refusal.reason] ?? "",
    "Requests/s, last 15 s": (refusal) => formatRate(refusal.recent_rate),
    "Since the gateways started": (refusal) => formatCount(refusal.total_count),
  },
  textColumnCount: 2,
  getKey: (refusal) => refusal.reason,
  emptyText: "No request has been refused.",
};

const SWITCH_TABLE = {
  columns: {
    Worker: (entry) => entry.worker,
    "New role": (entry) => entry.role,
    Reason: (entry) => entry.reason,
    Started: (entry) => formatTime(receivedAt - entry.age_seconds * 1000),
    Took: (entry) => (entry.duration_seconds === null ? "in progress" : formatSeconds(entry.duration_seconds)),
  },
  textColumnCount: 3,
  getKey: (entry) => entry.number,
  emptyText: "No worker has switched its role.",
};

const PREFIX_TABLE = {
  columns: {
    Prefix: (prefix) => prefix.id,
    Tokens: (prefix) => formatCount(prefix.token_count),
    "Share of requests": (prefix) => formatRatio(prefix.request_ratio),
    "DRAM replicas": (prefix) => formatCount(prefix.dram_replica_count),
    Target: (prefix) => formatCount(prefix.target_replica_count),
    "SSD replicas": (prefix) => formatCount(prefix.ssd_replica_count),
  },
  textColumnCount: 1,
  getKey: (prefix) => prefix.id,
  emptyText: "No prefix is shared by several recent requests.",
};

function renderCells(role, workers, metric) {
  const expected = workers.filter((worker) => worker.condition !== "stopped");
  const cells = expected.map((worker) => {
    const cell = createElement("i", `cell ${getSeverity(worker)}`);
    const ratio = formatRatio(WORKER_METRICS[metric](worker));
    cell.style.setProperty("--ratio", ratio);
    cell.title = `${describeNode(worker)} (${worker.condition})${isAbsent(worker) ? "" : `: ${metric} ${ratio}`}`;
    cell.dataset.key = worker.address;
    return cell;
  });
  patchChildren(getElement(`${role}-cells`), cells);
  const ratios = expected.filter((worker) => !isAbsent(worker)).map(WORKER_METRICS[metric]);
  const available = expected.filter((worker) => !worker.is_excluded && worker.condition !== "degraded");
  const groups = Object.groupBy(workers, (worker) => (isSwitching(worker) ? "switching" : worker.condition));
  const describeGroup = (name) => groups[name] && `${formatCount(groups[name].length)} ${name}`;
  const parts = [
    `${formatCount(available.length)} of ${formatCount(expected.length)} ${role} available`,
    ...["degraded", "switching", "draining", "stopped"].map(describeGroup),
    ratios.length > 0 && `mean ${formatRatio(addNumbers(ratios) / ratios.length)}`,
    ratios.length > 0 && `highest ${formatRatio(Math.max(...ratios))}`,
  ];
  patchText(getElement(`${role}-title`), parts.filter(Boolean).join(" · "));
}

function renderWorkers() {
  const workers = sortNodes(latestStatus?.workers ?? []);
  hasSeveralDeployments = workers.some((worker) => worker.deployment !== workers[0].deployment);
  const cellSize = workers.length <= 100 ? 26 : workers.length <= 2000 ? 13 : 6;
  getElement("fleet").style.setProperty("--size", `${cellSize}px`);
  for (const role of ["prefill", "decode"]) {
    renderCells(role, workers.filter((worker) => worker.role === role), getElement("metric").value);
  }

  const filter = getElement("filter").value.trim().toLowerCase();
  const getRatio = WORKER_METRICS[getElement("order").value] ?? (() => 0);
  const getRank = (worker) => ({ critical: 4, warning: 3, draining: 2, muted: -1 })[getSeverity(worker)] ?? getRatio(worker);
  const getSearchText = (worker) => `${describeNode(worker)} ${worker.address} ${worker.condition} ${describeRole(worker)}`;
  const matches = workers
    .filter((worker) => getSearchText(worker).toLowerCase().includes(filter))
    .sort((left, right) => getRank(right) - getRank(left));
  patchTable(getElement("workers"), WORKER_TABLE, matches);
  patchText(getElement("worker-caption"), `Showing ${formatCount(matches.length)} of ${formatCount(workers.length)}`);
}

function renderDeployments({ deployments }) {
  const hasFixedShare = deployments.some((deployment) => deployment.fixed_share !== null);
  getElement("deployment-section").hidden = deployments.length <= 1 && !hasFixedShare;
  patchTable(getElement("deployments"), DEPLOYMENT_TABLE, deployments);
}

function renderRoles({ overview, role_switches: switches }) {
  const { roles } = overview;
  const sentences = [
    roles.needed_prefill_workers > 0 &&
      `The demand needs ${roles.needed_prefill_workers} prefill and ${roles.needed_decode_workers} decode workers. ` +
        `The best split of the present ones is ${roles.recommended_prefill_workers}+${roles.recommended_decode_workers}.`,
    roles.elastic_worker_count > 0 && `Elastic workers: ${roles.elastic_worker_count}.`,
  ];
  patchText(getElement("split"), sentences.filter(Boolean).join(" "));
  getElement("switch-section").hidden = roles.elastic_worker_count === 0 && switches.length === 0;
  const entries = switches.map((entry, index) => ({ ...entry, number: overview.role_switch_count - index }));
  patchTable(getElement("switches"), SWITCH_TABLE, entries);
}

function renderVerdict({ severity, summary, problems }, figures) {
  document.title = `${summary} · kvfleet`;
  getElement("verdict").className = severity;
  patchText(getElement("summary"), summary);
  patchChildren(getElement("problems"), problems.map((problem) => createElement("li", "", problem)));
  const createFigure = ([value, label]) => createElement("div", "", createElement("b", "", value), label);
  patchChildren(getElement("headline"), figures.map(createFigure));
}

function renderStatus() {
  const { overview, targets, recent_traffic: recent, history, name } = latestStatus;
  // Rounded down, so that a missed target never reads as met.
  const goodShare = recent.good_ratio === null ? ABSENT : `${(Math.floor(recent.good_ratio * 1000) / 10).toFixed(1)}%`;
  const firstToken = recent.first_token_p99_seconds === null ? ABSENT : formatSeconds(recent.first_token_p99_seconds);
  renderVerdict(latestStatus.verdict, [
    [goodShare, `good in the last 15 s · target ${formatRatio(targets.good_ratio)}`],
    [firstToken, `p99 first token · target ${formatSeconds(targets.first_token_seconds)}`],
  ]);
  const facts = [
    `as seen by ${name}`,
    `policy ${latestStatus.policy}`,
    `indexed blocks ${formatCount(overview.index.block_count)}`,
    `bookings ${formatCount(overview.booking_count)}`,
  ];
  patchText(getElement("overview"), facts.join(" · "));
  const hasReportingGateway = !latestStatus.gateways.every(isAbsent);
  patchChildren(getElement("charts"), CHARTS.map((chart) => createChart(chart, history, hasReportingGateway)));
  const ownRow = {
    name: `${name} (this one)`,
    address: "",
    condition: overview.is_index_complete ? "ready" : overview.is_ready ? "incomplete" : "unready",
    active_worker_count: overview.prefill_workers.active + overview.decode_workers.active,
  };
  patchTable(getElement("gateways"), GATEWAY_TABLE, sortNodes(latestStatus.gateways));
  patchTable(getElement("schedulers"), SCHEDULER_TABLE, sortNodes([ownRow, ...latestStatus.other_schedulers]));
  getElement("area-section").hidden = latestStatus.areas.length === 0;
  patchTable(getElement("areas"), AREA_TABLE, latestStatus.areas.toSorted(compareAreas));
  renderWorkers();
  renderRoles(latestStatus);
  renderDeployments(latestStatus);
  patchTable(getElement("refusals"), REFUSAL_TABLE, latestStatus.refusals);
  patchTable(getElement("prefixes"), PREFIX_TABLE, latestStatus.hot_prefixes);
}

// fetch rejects a URL with credentials, which a relative URL would inherit from the address bar.
async function fetchText(path) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    latestStatus = JSON.parse(await fetchText("status"));
    receivedAt = Date.now();
    renderStatus();
    main.classList.remove("stale");
  } catch (error) {
    const problems = [error.message, receivedAt && `The figures below are from ${formatTime(receivedAt)}.`];
    const summary = "No status from this scheduler";
    renderVerdict({ severity: "critical", summary, problems: problems.filter(Boolean) }, []);
    main.classList.add("stale");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

for (const id of ["metric", "order"]) {
  getElement(id).append(...Object.keys(WORKER_METRICS).map((name) => new Option(name)));
  getElement(id).addEventListener("change", renderWorkers);
}
getElement("filter").addEventListener("input", renderWorkers);
getElement("fleet").addEventListener("click", ({ target }) => {
  if (!target.dataset.key) return;
  getElement("filter").value = target.dataset.key;
  renderWorkers();
});
getElement("request-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const id = encodeURIComponent(getElement("request-id").value.trim());
  getElement("lookup").textContent = "Asking the gateways and schedulers…";
  getElement("lookup").textContent = await fetchText(`lookup?id=${id}`).catch((error) => error.message);
});
pollStatus();
