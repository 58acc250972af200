// Polls /status and renders it. Rates are differences between reports of one validator process.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const MAX_REPORT_GAP_MS = 5000;
const RATE_WINDOW = 3; // in reports
const LATENCY_WINDOW = 10; // in reports
const CHART_SECONDS = 60;
const CHART_HEIGHT = 20;

// The severity and the label of each `state` of a peer.
const PEER_STATES = {
  voting: ["ok", "voting"],
  behind: ["warning", "behind"],
  stalled: ["warning", "up, but its disk or executor has stalled"],
  not_voting: ["warning", "up, but not voting"],
  unreachable: ["error", "unreachable"],
};

// Consecutive reports of one process in which it was current.
let reports = [];
let lastAnswerTime = null;
let pageTitle = "Pelham";
const samples = { height: [], rate: [], latency: [], voting: [] };

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) =>
  value === null ? "–" : value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

// Unchanged text is kept, so that it stays selected and a screen reader does not repeat it.
function updateText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

const setText = (id, text) => updateText(getElement(id), text);

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// Updates a list in place, so that a selection in it survives. `rows` ascend by `index`.
function renderRows(id, rows) {
  const list = getElement(id);
  for (const item of [...list.children]) {
    if (!rows.some((row) => row.index === item.value)) item.remove();
  }
  rows.forEach(({ index, severity, texts }, position) => {
    if (list.children[position]?.value !== index) {
      const cells = [createElement("b", ""), createElement("span", "state"), createElement("span", "note")];
      list.insertBefore(Object.assign(createElement("li", "", ...cells), { value: index }), list.children[position] ?? null);
    }
    list.children[position].className = severity;
    texts.forEach((text, column) => updateText(list.children[position].children[column], text));
  });
}

// A validator that has just started or resumed, or is cut off, cannot tell which others have failed.
const isConclusive = (report) => report.is_conclusive && report.settlement !== "unknown";

function formatDuration(totalMs) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [name, seconds] = units.find(([, length]) => totalMs >= 2000 * length) ?? ["s", 1];
  return `${Math.floor(totalMs / 1000 / seconds)} ${name}`;
}

function showState(severity, text) {
  setText("state", text);
  getElement("state").className = `badge ${severity}`;
}

function showSummary(severity, headline, margin, reason) {
  getElement("summary").className = `card ${severity}`;
  setText("headline", headline);
  setText("margin", margin);
  setText("reason", reason);
  document.title = `${headline} · ${pageTitle}`;
}

// Returns the least of 1, 2 and 5 times a power of ten that is at least `value`.
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [1, 2, 5, 10].map((factor) => factor * power).find((scale) => scale >= value);
}

// A null `value` leaves a gap in the line.
function appendSample(name, value, { unit = "", maximum, limit } = {}) {
  const now = performance.now() / 1000;
  const recent = samples[name].filter((sample) => now - sample.time < CHART_SECONDS);
  const points = (samples[name] = [...recent, { time: now, value }]);
  maximum ??= roundUpScale(Math.max(...points.map((point) => point.value ?? 0)));
  const getY = (y) => CHART_HEIGHT * (1 - y / maximum);
  const segments = points.map(({ time, value: y }, index) => {
    if (y === null) return "";
    const isConnected = (points[index - 1]?.value ?? null) !== null;
    return `${isConnected ? "L" : "M"}${CHART_SECONDS - (now - time)} ${getY(y)}h0`;
  });
  const chart = getElement(`${name}-chart`);
  chart.querySelector(".line").setAttribute("d", segments.join(""));
  chart.querySelector(".limit").setAttribute("d", limit ? `M0 ${getY(limit)}H${CHART_SECONDS}` : "");
  chart.querySelector(".maximum").textContent = formatNumber(maximum) + unit;
}

// Returns the increase of `key` per second, or null without two current reports.
function computeRate(key) {
  if (reports.length < 2) return null;
  const [first, last] = [reports.slice(-RATE_WINDOW - 1)[0], reports.at(-1)];
  // A validator that catches up executes more than a second of the ledger in each second.
  const durationMs = Math.max(last.uptime_ms - first.uptime_ms, last.ledger_time_ms - first.ledger_time_ms);
  return (1000 * (last[key] - first[key])) / durationMs;
}

function computeLatencyMs() {
  const [first, last] = [reports[0], reports.at(-1)].map((report) => report?.gateway.latency);
  const bundleCount = last?.sample_count - first?.sample_count;
  return bundleCount > 0 ? (last.sum_ms - first.sum_ms) / bundleCount : null;
}

function renderRates(report) {
  const previous = reports.at(-1);
  const isConsecutive =
    previous?.run_id === report.run_id && report.uptime_ms - previous.uptime_ms < MAX_REPORT_GAP_MS;
  const isCurrent = report.phase === "ready" && report.settlement !== "unknown";
  reports = isCurrent ? [...(isConsecutive ? reports.slice(-LATENCY_WINDOW) : []), report] : [];
  const [rate, latencyMs] = [computeRate("settled_transfer_count"), computeLatencyMs()];
  setText("rate", formatNumber(rate));
  setText("rejected-rate", formatNumber(computeRate("rejected_transfer_count")));
  setText("latency", latencyMs === null ? "–" : `${formatNumber(latencyMs)} ms`);
  appendSample("rate", rate, { unit: "/s" });
  appendSample("latency", latencyMs, { unit: " ms" });
  appendSample("height", computeRate("certified_height"), { unit: "/s" });
}

function describePeer(report, peer) {
  const [severity, label] = PEER_STATES[peer.state];
  const duration = severity === "ok" ? "" : ` for ${formatDuration(peer.state_duration_ms)}`;
  if (peer.has_evidence) return ["error", `${label}; signed conflicting votes`, ""];
  if (peer.is_faulty) return ["error", `${label}; sent invalid data`, ""];
  if (severity !== "ok" && !isConclusive(report)) return ["unknown", "unknown", ""];
  if (severity === "ok" && peer.is_repair_known && !peer.is_repaired) return ["warning", "voting; chunks incomplete", ""];
  return [severity, label, duration];
}

function renderPeers(report) {
  const [cells, problems] = [[], []];
  for (const peer of report.peers) {
    const [severity, label, duration] = describePeer(report, peer);
    const role = `validator ${peer.index}${peer.index === report.index ? ", this one" : ""}`;
    const createRow = (state, details) => ({ index: peer.index, severity, texts: [peer.name, state, details] });
    const version = peer.version === report.version ? "" : ` · version ${peer.version ?? "unknown"}`;
    cells.push(createRow(label, role + version));
    const details = [role, peer.bic, peer.mesh_address].filter(Boolean).join(" · ");
    const isProblem = severity === "error" || (severity === "warning" && peer.state !== "voting");
    if (isProblem) problems.push(createRow(label + duration, details));
  }
  renderRows("peers", cells);
  renderRows("problems", problems);
  getElement("attention").hidden = problems.length === 0;
}

function renderSummary(report) {
  const margin = report.voting_count - report.quorum;
  const votes = `${report.voting_count} of ${report.peers.length} validators vote, and ${report.quorum} must.`;
  const reason = report.unready_reason ? `Not ready: ${report.unready_reason}.` : "";
  const areDisksKnown = isConclusive(report) && report.peers.every((peer) => peer.is_repair_known || peer.state !== "voting");
  const hasNoSpareDisk = report.disk_loss_margin === 0 && areDisksKnown;
  if (hasNoSpareDisk) setText("disks", "One more lost disk can lose payloads.");
  else if (report.disk_loss_margin === 0) setText("disks", "The number of spare disks is unknown.");
  else setText("disks", `Payloads survive the loss of ${formatCount(report.disk_loss_margin, "more disk")}.`);
  if (report.settlement === "unknown") {
    const advice = report.is_conclusive && report.peers.length - report.connected_peer_count > report.quorum
      ? `It hears ${formatCount(report.connected_peer_count, "other validator")}. Check its network first.`
      : "Open another validator's status page.";
    showSummary("warning", "This validator cannot tell whether payments settle", advice, reason);
  } else if (report.settlement === "stopped") {
    const advice = margin < 0
      ? `Payments resume when ${formatCount(-margin, "more validator")} can vote.`
      : "No certificate arrives: check the validators' logs and disks.";
    showSummary("error", "Payments are not settling", `${votes} ${advice}`, reason);
  } else if (margin < report.silenced_count && !report.is_conclusive) {
    showSummary(reason ? "warning" : "ok", "Payments are settling", "This validator is still counting the voters.", reason);
  } else if (margin <= 0) {
    showSummary("warning", "Payments are settling, but one more failure stops them", votes, reason);
  } else {
    const severity = margin < report.silenced_count || hasNoSpareDisk || reason ? "warning" : "ok";
    showSummary(severity, "Payments are settling", `${votes} ${margin} more can fail.`, reason);
  }
}

function renderReport(report) {
  // `peers` omits vacant indexes.
  const ownName = report.peers.find((peer) => peer.index === report.index)?.name ?? report.network_name;
  pageTitle = `${ownName} · validator ${report.index}`;
  setText("title", pageTitle);
  setText("subtitle", `Pelham ${report.version} · ${report.network_name} · up ${formatDuration(report.uptime_ms)}`);
  setText("network", `network ${report.network_id}`);
  if (report.is_ready) showState("ok", "ready");
  else showState("warning", report.phase === "ready" ? "not ready" : report.phase.replace("_", " "));
  renderSummary(report);

  const hasStarted = report.phase !== "starting";
  const votingCount = isConclusive(report) || report.voting_count === report.peers.length ? report.voting_count : null;
  setText("height", formatNumber(hasStarted ? report.certified_height : null));
  setText("progress", !hasStarted ? "" : `round ${formatNumber(report.round)} · finalized ${formatNumber(report.finalized_height)}`);
  setText("voting", `${formatNumber(votingCount)} / ${report.peers.length}`);
  setText("quorum", `the quorum is ${report.quorum} (dashed)`);
  appendSample("voting", votingCount, { maximum: report.peers.length, limit: report.quorum });
  renderRates(report);
  renderPeers(report);
}

function renderFailure() {
  reports = [];
  Object.keys(samples).forEach((name) => appendSample(name, null));
  setText("subtitle", "");
  setText("disks", "");
  showState("error", "unreachable");
  const since = lastAnswerTime ? `Its last answer came at ${lastAnswerTime.toLocaleString()}. ` : "";
  showSummary("error", "This validator does not answer", `${since}The others may still settle payments.`, "");
}

async function pollStatus() {
  const report = await fetch("status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  document.querySelector("main").hidden = !report;
  if (!report) return renderFailure();
  lastAnswerTime = new Date();
  renderReport(report);
}

for (const chart of document.querySelectorAll(".chart")) {
  chart.append(getElement("chart").content.cloneNode(true));
}
pollStatus();
