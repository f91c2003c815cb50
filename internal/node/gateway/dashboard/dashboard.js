// Polls /v1/overview and renders it. Every name reaches the page as a text node.

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const ANSWER_KINDS = ["on_time", "late", "failed", "refused"];
const ON_TIME_TARGET = 0.99;
// A bar spans 0 to 125% of its limit, so that an overrun is visible.
const BAR_SCALE = 1.25;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatNumber = (value, digits = 0) => value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
const formatPercent = (ratio, digits = 0) => `${formatNumber(100 * ratio, digits)}%`;
const formatTime = (unixSecond) => new Date(unixSecond * 1000).toLocaleTimeString("en-GB");
const countAnswers = (counts) => sumValues(ANSWER_KINDS.map((kind) => counts[kind]));

// Rounds down, so that 100.00% means no miss at all.
function formatOnTimeShare(counts) {
  return countAnswers(counts) === 0 ? "–" : formatPercent(Math.floor(1e4 * counts.on_time / countAnswers(counts)) / 1e4, 2);
}

function isBelowTarget(counts) {
  return counts.on_time < ON_TIME_TARGET * countAnswers(counts);
}

function isShortOfReplicas(stage) {
  return stage.workers < 1 || stage.desired_replicas > 1.1 * stage.workers;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

const createCell = (content, className = "") => createElement("td", className, content);

// A name can have 128 bytes, which would push the figures out of view.
function createNameCell(name, suffix = "") {
  const label = createElement("bdi", "name", name);
  label.title = name;
  return createElement("td", "text", label, suffix);
}

function renderRows(id, rows, emptyText) {
  const cellsByRow = rows.length > 0 ? rows : [[createCell(emptyText, "text muted")]];
  getElement(id).replaceChildren(...cellsByRow.map((cells) => createElement("tr", "", ...cells)));
}

// outer and inner are fractions of a limit, which a vertical line marks.
function createLimitBar(outer, inner, description) {
  const createRect = (fraction, className) => createShape("rect", { y: 2, height: 10, width: Math.min(fraction, BAR_SCALE), class: className });
  return createShape("svg", { class: "bar", viewBox: `0 0 ${BAR_SCALE} 14`, preserveAspectRatio: "none", role: "img" },
    createShape("title", {}, description), createRect(1, ""), createRect(outer, "queue"), createRect(inner, "run"),
    createShape("line", { x1: 1, x2: 1, y1: 0, y2: 14 }));
}

function createSparkline(view, stageIndex) {
  const peak = Math.max(1, ...view.series.map((second) => second.queued[stageIndex]));
  const points = view.series.map((second) => `${second.unix_s - view.from_unix_s},${1 - second.queued[stageIndex] / peak}`);
  return createShape("svg", { class: "sparkline", viewBox: `0 0 ${view.to_unix_s - view.from_unix_s} 1`, preserveAspectRatio: "none", role: "img" },
    createShape("title", {}, `peak ${formatNumber(peak)}`), createShape("polyline", { points: points.join(" ") }));
}

function renderTotals(view) {
  const totals = Object.fromEntries(ANSWER_KINDS.map((kind) => [kind, sumValues(view.streams.map((stream) => stream[kind]))]));
  const sumStages = (field) => formatNumber(sumValues(view.stages.map((stage) => stage[field])));
  const missingCount = view.streams.filter(isBelowTarget).length;
  const period = `last ${view.summary_s} s`;
  const tiles = [
    ["Offered per second", formatNumber(sumValues(view.streams.map((stream) => stream.offered_rate)))],
    [`On time, ${period}`, formatOnTimeShare(totals), isBelowTarget(totals)],
    [`Late, ${period}`, formatNumber(totals.late)],
    [`Refused, ${period}`, formatNumber(totals.refused)],
    [`Streams below ${formatPercent(ON_TIME_TARGET)}`, `${missingCount} of ${view.streams.length}`, missingCount > 0],
    ["Workers / desired", `${sumStages("workers")} / ${sumStages("desired_replicas")}`, view.stages.some(isShortOfReplicas)],
  ];
  getElement("totals").replaceChildren(...tiles.map(([label, value, isBad]) =>
    createElement("div", "card", createElement("small", "", label), createElement("strong", isBad ? "bad" : "", value))));
}

function renderAnswerChart(view) {
  const peak = Math.max(10, ...view.series.map(countAnswers));
  const step = 10 ** Math.floor(Math.log10(peak)) / 5;
  const top = Math.ceil(peak / step) * step;
  const columns = view.series.map((second) => {
    let y = top;
    const rects = ANSWER_KINDS.filter((kind) => second[kind] > 0).map((kind) => {
      y -= second[kind];
      return createShape("rect", { x: second.unix_s - view.from_unix_s, y, width: 0.85, height: second[kind], class: kind });
    });
    const description = ANSWER_KINDS.map((kind) => `${formatNumber(second[kind])} ${kind.replace("_", " ")}`).join(", ");
    return createShape("g", {}, createShape("title", {}, `${formatTime(second.unix_s)}: ${description}`), ...rects);
  });
  const chart = getElement("answer-chart");
  chart.setAttribute("viewBox", `0 0 ${view.to_unix_s - view.from_unix_s} ${top}`);
  chart.replaceChildren(...columns);
  const renderAxis = (id, labels) => getElement(id).replaceChildren(...labels.map((label) => createElement("span", "", label)));
  renderAxis("y-axis", [top, top / 2, 0].map((value) => formatNumber(value)));
  renderAxis("x-axis", [view.from_unix_s, (view.from_unix_s + view.to_unix_s) / 2, view.to_unix_s].map(formatTime));
}

function renderStages(view) {
  renderRows("stages", view.stages.map((stage, index) => {
    const usedMs = stage.queue_ms + stage.run_ms;
    const budgetMs = Math.max(stage.budget_ms, 1e-3);
    return [
      createNameCell(stage.name),
      createCell(formatNumber(stage.workers), isShortOfReplicas(stage) ? "bad" : ""),
      createCell(formatNumber(stage.desired_replicas)),
      createCell(formatPercent(stage.utilization)),
      createCell(formatNumber(stage.batch_size, 1)),
      createCell(formatPercent(stage.prediction_error)),
      createCell(formatNumber(stage.queued)),
      createCell(createSparkline(view, index)),
      ...[stage.queue_ms, stage.run_ms, stage.budget_ms].map((value) => createCell(formatNumber(value, 1))),
      createCell(createLimitBar(usedMs / budgetMs, stage.run_ms / budgetMs, `${formatPercent(usedMs / budgetMs)} of the budget`)),
    ];
  }), "No stages");
}

// Streams below the target come first; otherwise the order stays fixed.
function renderStreams(view) {
  const streams = view.streams.toSorted((a, b) => isBelowTarget(b) - isBelowTarget(a));
  renderRows("streams", streams.map((stream) => [
    createNameCell(stream.name, stream.paused ? " (paused)" : ""),
    ...[stream.deadline_ms, stream.offered_rate, stream.reserved_rate].map((value) => createCell(formatNumber(value))),
    createCell(formatOnTimeShare(stream), isBelowTarget(stream) ? "bad" : ""),
    ...[stream.late, stream.failed, stream.refused].map((count) => createCell(formatNumber(count), count === 0 ? "muted" : "")),
    createCell(createLimitBar(stream.deadline_use_p99, stream.deadline_use_p50,
      `p50 ${formatPercent(stream.deadline_use_p50)} and p99 ${formatPercent(stream.deadline_use_p99)} of the deadline`)),
  ]), "This token has no streams");
}

function renderView(view) {
  renderTotals(view);
  renderAnswerChart(view);
  renderStages(view);
  renderStreams(view);
  renderRows("refusals", Object.entries(view.refusals).toSorted((a, b) => b[1] - a[1])
    .map(([reason, count]) => [createCell(reason, "text"), createCell(formatNumber(count))]), "None");
  renderRows("events", view.events.map((event) => [
    createCell(formatTime(event.unix_s), "muted"),
    createCell(event.count > 1 ? `${event.message} (×${event.count})` : event.message, "wrap"),
  ]), "None");
  for (const element of document.querySelectorAll(".period")) element.textContent = `last ${view.summary_s} s`;
  getElement("updated").textContent = `up to ${formatTime(view.to_unix_s)}`;
}

function showMessage(text) {
  getElement("message").textContent = text;
  getElement("message").hidden = !text;
}

function setToken(token) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("overview").hidden = true;
  getElement("updated").textContent = "";
}

async function refreshView() {
  const token = sessionStorage.getItem("token");
  if (!token) return;
  try {
    const response = await fetch("../v1/overview", { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const body = await response.json();
    if (token !== sessionStorage.getItem("token")) return;
    if (response.status === 401) setToken("");
    showMessage(response.ok ? body.warning : body.error.message);
    if (response.ok) {
      renderView(body);
      getElement("overview").hidden = false;
    }
  } catch (error) {
    showMessage(`The gateway does not answer, so these figures are stale: ${error.message}`);
  }
}

async function pollView() {
  if (!document.hidden) await refreshView();
  setTimeout(pollView, POLL_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  getElement("token").value = "";
  refreshView();
});
getElement("sign-out").addEventListener("click", () => setToken(""));
setToken(sessionStorage.getItem("token"));
pollView();
