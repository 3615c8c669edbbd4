// Polls /status and draws it. Text from the cluster reaches the page only as text nodes.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const MIN_HISTORY_SECONDS = 60;
const MAX_WORKER_ROWS = 10;

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatRate = (value) => (value < 100 ? value.toFixed(1) : formatCount(value));
const formatRatio = (value) => `${(value * 100).toFixed(0)}%`;
const formatSeconds = (value) => (value < 1 ? `${Math.round(value * 1000)} ms` : `${value.toFixed(2)} s`);
const divide = (amount, limit) => (limit > 0 ? amount / limit : 0);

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

const WORKER_COLUMNS = {
  Name: (worker) => worker.name,
  Address: (worker) => worker.address,
  Role: (worker) => worker.role,
  State: (worker) => worker.condition,
  ...Object.fromEntries(
    Object.entries(WORKER_METRICS).map(([name, getRatio]) => [name, (worker) => formatRatio(getRatio(worker))]),
  ),
  "Queued tokens": ({ role, usage }) => (role === "prefill" ? formatCount(usage.queued_prefill_tokens) : ""),
  Sequences: ({ role, usage }) => (role === "decode" ? formatCount(usage.running_sequences) : ""),
  "Report age": (worker) => formatSeconds(worker.report_age_seconds),
};

const PREFIX_COLUMNS = {
  Prefix: (prefix) => prefix.id,
  Tokens: (prefix) => formatCount(prefix.token_count),
  "Share of requests": (prefix) => formatRatio(prefix.request_ratio),
  "DRAM replicas": (prefix) => formatCount(prefix.dram_replica_count),
  Target: (prefix) => String(prefix.target_replica_count ?? "–"),
  "SSD replicas": (prefix) => formatCount(prefix.ssd_replica_count),
};

let latestStatus = null;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

function createChart({ title, format, maximum, series }, history) {
  const seconds = Math.max(history.length, MIN_HISTORY_SECONDS);
  const lines = series.map(([, , getValue]) => history.map(getValue));
  const top = maximum ?? (Math.max(0, ...lines.flat()) || 1);
  const svg = createSvgElement("svg", { viewBox: `0 0 ${seconds} 1`, preserveAspectRatio: "none", "aria-hidden": true });
  const figures = series.map(([label, color], index) => {
    const values = lines[index];
    const commands = values.map((value, second) => {
      if (value === null) return "";
      const command = (values[second - 1] ?? null) === null ? "M" : "L";
      return `${command}${seconds - values.length + second + 1} ${1 - value / top}`;
    });
    const path = createSvgElement("path", { d: commands.join("") });
    svg.prepend(path);
    const latest = values.at(-1) ?? null;
    const figure = createElement("div", "", createElement("b", "", latest === null ? "–" : format(latest)), label);
    path.style.color = figure.style.color = `var(--${color})`;
    return figure;
  });
  const axis = [`last ${seconds} s`, `scale 0 to ${format(top)}`].map((text) => createElement("span", "", text));
  return createElement(
    "section",
    "",
    createElement("h2", "", title),
    createElement("div", "figures", ...figures),
    svg,
    createElement("div", "axis muted", ...axis),
  );
}

function renderTable(table, columns, items, getClassName = () => "") {
  const createRow = (tag, className, texts) =>
    createElement("tr", className, ...texts.map((text) => createElement(tag, "", text)));
  const getTexts = (item) => Object.values(columns).map((getText) => getText(item));
  table.replaceChildren(
    createRow("th", "", Object.keys(columns)),
    ...items.map((item) => createRow("td", getClassName(item), getTexts(item))),
  );
}

const isUnavailable = (worker) => ["suspended", "disconnected"].includes(worker.condition);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

// Cells are reused, so that a tooltip stays open across polls.
function renderCells(role, workers, metric) {
  const container = getElement(`${role}-cells`);
  while (container.children.length > workers.length) container.lastChild.remove();
  while (container.children.length < workers.length) container.append(createElement("i", "cell"));
  workers.forEach((worker, index) => {
    const cell = container.children[index];
    const ratio = formatRatio(WORKER_METRICS[metric](worker));
    cell.classList.toggle("unavailable", isUnavailable(worker));
    cell.style.setProperty("--ratio", ratio);
    cell.title = `${worker.name} (${worker.condition}): ${metric} ${ratio}`;
    cell.dataset.address = worker.address;
  });
  const ratios = workers.filter((worker) => !isUnavailable(worker)).map(WORKER_METRICS[metric]);
  const mean = divide(ratios.reduce((sum, ratio) => sum + ratio, 0), ratios.length);
  getElement(`${role}-title`).textContent =
    `${formatCount(ratios.length)} of ${formatCount(workers.length)} ${role} available · ` +
    `mean ${formatRatio(mean)} · highest ${formatRatio(Math.max(0, ...ratios))}`;
}

function renderWorkers() {
  const metric = getElement("metric").value;
  const workers = (latestStatus?.workers ?? []).toSorted((left, right) => compareNames(left.name, right.name));
  const cellSize = workers.length <= 100 ? 26 : workers.length <= 2000 ? 13 : 6;
  getElement("fleet").style.setProperty("--size", `${cellSize}px`);
  for (const role of ["prefill", "decode"]) {
    renderCells(role, workers.filter((worker) => worker.role === role), metric);
  }

  const filter = getElement("filter").value.trim().toLowerCase();
  const getRank = (worker) => (isUnavailable(worker) ? 2 : WORKER_METRICS[metric](worker));
  const matches = workers
    .filter((worker) => `${worker.name} ${worker.address}`.toLowerCase().includes(filter))
    .sort((left, right) => getRank(right) - getRank(left));
  const rows = matches.slice(0, MAX_WORKER_ROWS);
  renderTable(getElement("workers"), WORKER_COLUMNS, rows, (worker) => (isUnavailable(worker) ? "unavailable" : ""));
  getElement("worker-caption").textContent =
    `${rows.length} of ${formatCount(matches.length)} workers: unavailable first, then by ${metric}`;
}

function setCondition(className, text) {
  Object.assign(getElement("condition"), { className: `badge ${className}`, textContent: text });
  document.querySelector("main").classList.toggle("stale", className === "unreachable");
}

function renderStatus() {
  const { overview, policy, history, hot_prefixes: prefixes } = latestStatus;
  if (overview.is_index_complete) setCondition("ready", "ready");
  else setCondition("", overview.is_ready ? "index catching up" : "not ready");
  getElement("overview").textContent = [
    `policy ${policy}`,
    `gateways ${overview.gateway_count}`,
    `indexed blocks ${formatCount(overview.index.block_count)}`,
    `bookings ${formatCount(overview.booking_count)}`,
  ].join(" · ");
  getElement("charts").replaceChildren(...CHARTS.map((chart) => createChart(chart, history)));
  renderWorkers();
  renderTable(getElement("prefixes"), PREFIX_COLUMNS, prefixes);
  getElement("prefixes").hidden = prefixes.length === 0;
  getElement("no-prefixes").hidden = prefixes.length > 0;
}

// fetch rejects a URL with credentials, which a relative URL would inherit from the address bar.
async function fetchJson(path) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function pollStatus() {
  try {
    latestStatus = await fetchJson("status");
    renderStatus();
  } catch (error) {
    setCondition("unreachable", `no status from the scheduler: ${error.message}`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("metric").append(...Object.keys(WORKER_METRICS).map((name) => new Option(name)));
getElement("metric").addEventListener("change", renderWorkers);
getElement("filter").addEventListener("input", renderWorkers);
getElement("fleet").addEventListener("click", ({ target }) => {
  getElement("filter").value = target.dataset.address ?? "";
  renderWorkers();
});
getElement("request-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const id = encodeURIComponent(getElement("request-id").value.trim());
  getElement("decisions").textContent = await fetchJson(`requests/${id}`).then(
    (decisions) => JSON.stringify(decisions, null, 2),
    (error) => error.message,
  );
});
pollStatus();
