// Polls /status and renders it. Rates are differences between reports.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const CHART_WIDTH = 60; // in samples
const CHART_HEIGHT = 20;
const LATENCY_WINDOW = 10; // in reports
const MAX_CURRENT_LAG_ROUNDS = 3;

let reports = [];
const samples = { height: [], rate: [], latency: [], reachable: [] };

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => Math.round(value).toLocaleString("en-US");

// A cell has room for the last digits, which are the ones that differ between peers.
const abbreviateRound = (round) =>
  round < 1e6 ? formatNumber(round) : `…${formatNumber(round).slice(-6)}`;

function setText(id, text) {
  getElement(id).textContent = text;
}

function showState(text, style) {
  setText("state", text);
  getElement("state").className = `badge ${style}`;
}

function formatDuration(totalSeconds) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [name, seconds] = units.find(([, length]) => totalSeconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(totalSeconds / seconds)} ${name}`;
}

function appendSample(name, value) {
  const values = (samples[name] = [...samples[name].slice(-CHART_WIDTH), value]);
  const scale = (0.9 * CHART_HEIGHT) / Math.max(...values, 1);
  const step = CHART_WIDTH / Math.max(values.length - 1, 1);
  const line = values.map((sample, index) => `${index * step},${CHART_HEIGHT - sample * scale}`);
  const baseline = [`${(values.length - 1) * step},${CHART_HEIGHT}`, `0,${CHART_HEIGHT}`];
  const [area, outline] = getElement(`${name}-chart`).children;
  area.setAttribute("points", [...line, ...baseline].join(" "));
  outline.setAttribute("points", line.join(" "));
}

function renderRates(report) {
  // A lower uptime means a restart, which resets the counters.
  reports = reports.filter((earlier) => earlier.uptime_ms < report.uptime_ms);
  reports = [...reports.slice(-LATENCY_WINDOW), report];
  const [oldest, previous] = [reports[0], reports.at(-2)];
  if (!previous) return;
  const getRate = (key) =>
    (1000 * (report[key] - previous[key])) / (report.uptime_ms - previous.uptime_ms);
  const rate = getRate("executed_transfer_count");
  setText("rate", formatNumber(rate));
  appendSample("rate", rate);
  appendSample("height", getRate("certified_height"));

  const [first, last] = [oldest.gateway.latency, report.gateway.latency];
  const bundleCount = last.sample_count - first.sample_count;
  const latencyMs = (last.sum_ms - first.sum_ms) / bundleCount;
  setText("latency", bundleCount > 0 ? `${formatNumber(latencyMs)} ms` : "–");
  appendSample("latency", bundleCount > 0 ? latencyMs : 0);
}

function classifyPeer(report, peer) {
  if (peer.has_evidence) return ["faulty", "signed conflicting votes"];
  if (peer.is_faulty) return ["faulty", "sent invalid data"];
  if (peer.index === report.index) return ["own", "this validator"];
  if (!peer.is_link_up) return ["down", "link down"];
  const lag = report.round - peer.round;
  return lag > MAX_CURRENT_LAG_ROUNDS ? ["behind", `${lag} rounds behind`] : ["current", "current"];
}

function renderPeers(report) {
  const list = getElement("peers");
  // Cells are reused, so that a tooltip stays open across updates.
  for (const peer of report.peers) {
    const cell = list.children[peer.index] ?? list.appendChild(document.createElement("li"));
    const [style, description] = classifyPeer(report, peer);
    const label = document.createElement("b");
    label.textContent = peer.index;
    cell.className = style;
    cell.title = `${peer.name}: ${description}, round ${formatNumber(peer.round)}`;
    cell.replaceChildren(label, abbreviateRound(peer.round));
  }
}

function renderReport(report) {
  const title = `${report.peers[report.index].name} · validator ${report.index}`;
  document.title = `${title} · Pelham`;
  setText("title", title);
  const uptime = formatDuration(report.uptime_ms / 1000);
  setText("subtitle", `Pelham ${report.version} · ${report.network_name} · up ${uptime}`);
  setText("network", `network ${report.network_id}`);
  if (report.is_ready) showState("ready", "current");
  else if (report.phase === "ready") showState("no recent certificate", "down");
  else showState(report.phase.replace("_", " "), "behind");

  setText("height", formatNumber(report.certified_height));
  const finalized = formatNumber(report.finalized_height);
  setText("progress", `round ${formatNumber(report.round)} · finalized ${finalized}`);
  setText("total", `${formatNumber(report.executed_transfer_count)} in the ledger`);
  const reachableCount = report.connected_peer_count + 1;
  setText("reachable", `${reachableCount} / ${report.peers.length}`);
  setText("quorum", `the quorum is ${report.quorum}`);
  appendSample("reachable", reachableCount);
  renderRates(report);
  renderPeers(report);
}

async function pollStatus() {
  const report = await fetch("status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
  document.querySelector("main").classList.toggle("stale", !report);
  if (report) renderReport(report);
  else showState("unreachable", "down");
}

pollStatus();
