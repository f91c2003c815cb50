// Renders the answer of /v1/overview. The gateway makes every judgement, and omits what it does not know.

import { createDeadlineBar, createQueueSparkline, renderAnswerChart } from "./charts.js";
import { ANSWER_KINDS, countAnswers, createElement, createName, createRows, formatDuration, formatNumber, formatPercent, formatRate, formatTime, getElement, listUnbroken, renderChildren, sumValues, updateChildren } from "./elements.js";
import { renderTables } from "./tables.js";

const UNKNOWN = "unknown";
const COLLAPSED_STREAM_COUNT = 8;
const MAX_LISTED_NAMES = 3;
const MIN_ROUNDED_DEADLINE_MS = 600_000;

// Node names have hyphens, at which a line must not break.
const listWords = (text) => text.split(/(\S+-\S+)/).map((part, index) => index % 2 ? createElement("span", "unbroken", part) : part);
const createCell = (content, className = "") => createElement("td", content === UNKNOWN ? "muted" : className, content);
const listStreamsBelowTarget = (view) => view.streams.filter((stream) => stream.below_target);

const compareDescending = (getValue) => (a, b) => (getValue(b) ?? 0) - (getValue(a) ?? 0);
// Sorting is stable, and the gateway lists the worst stream first.
const STREAM_ORDERS = {
  worst: () => 0,
  name: (a, b) => a.name.localeCompare(b.name, "en", { numeric: true }),
  deadline_ms: (a, b) => a.deadline_ms - b.deadline_ms,
  reserved_rate: compareDescending((stream) => stream.reserved_rate),
  ...Object.fromEntries(["late", "failed", "refused", "offered_rate", "deadline_use_p99"].map((field) =>
    [field, compareDescending((stream) => stream.recent?.[field])])),
};

// Returns UNKNOWN if source is absent.
const formatKnown = (source, format) => source ? format(source) : UNKNOWN;

// Rounds down, so that 100.00% means no miss at all.
function formatOnTimeShare(counts) {
  return countAnswers(counts) === 0 ? "–" : formatPercent(Math.floor(1e4 * counts.on_time / countAnswers(counts)) / 1e4, 2);
}

function formatNames(names, separator = ", ") {
  const remainingCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(separator) + (remainingCount > 0 ? ` and ${remainingCount} more` : "");
}

// Returns the class and the text of the page's one-line status.
export function summarizeStatus(view) {
  const outages = view.alerts.filter((alert) => alert.severity === "outage");
  if (outages.length > 0) return ["outage", `Outage: ${formatNames(outages.map((alert) => alert.title), ". ")}`];
  const belowTargetCount = listStreamsBelowTarget(view).length;
  const warnings = view.alerts.map((alert) => alert.title);
  const severity = view.streams.some((stream) => stream.outage) ? "outage" : "warning";
  if (belowTargetCount > 0) return [severity, [`${belowTargetCount} of ${view.streams.length} streams below 99% on time`, formatNames(warnings, ". ")].filter(Boolean).join(". ")];
  if (warnings.length > 0) return ["warning", formatNames(warnings, ". ")];
  if (!view.streams.some((stream) => stream.recent && countAnswers(stream.recent) > 0)) return ["unknown", `No answers in the last ${view.summary_s} s`];
  return ["healthy", "Every stream is at least 99% on time"];
}

function renderTotals(view) {
  const sumStreams = (field) => sumValues(view.streams.map((stream) => stream.recent[field]));
  const totals = view.streams.every((stream) => stream.recent) && Object.fromEntries([...ANSWER_KINDS, "offered_rate"].map((field) => [field, sumStreams(field)]));
  const formatTotal = (field) => formatKnown(totals, () => formatNumber(totals[field]));
  const workers = formatKnown(view.stages.every((stage) => stage.live), () => formatNumber(sumValues(view.stages.map((stage) => stage.live.worker_share))));
  const period = `${view.summary_s} s`;
  const tiles = [
    [`On time, ${period}`, formatKnown(totals, formatOnTimeShare), listStreamsBelowTarget(view).length > 0],
    ["Offered/s", formatKnown(totals, () => formatRate(totals.offered_rate))],
    ["Worker slots", workers, view.stages.some((stage) => stage.outage && stage.live.workers === 0)],
    [`Late, ${period}`, formatTotal("late")],
    [`Failed, ${period}`, formatTotal("failed")],
    [`Refused, ${period}`, formatTotal("refused")],
  ];
  renderChildren("totals", ...tiles.map(([label, value, isBad]) =>
    createElement("div", "card", createElement("small", "", label), createElement("strong", value === UNKNOWN ? "muted" : isBad ? "bad" : "", value))));
}

function describeCause(cause) {
  const label = [formatNumber(cause.count), cause.answer, cause.code && `as ${cause.code}`, cause.stage && `at ${cause.stage}`];
  return [createElement("b", "", label.filter(Boolean).join(" ")), `: ${cause.reason}.`];
}

function createStreamRows(stream) {
  const { recent } = stream;
  const rows = createRows("streams", stream.name, [
    createElement("td", stream.below_target ? "name bad" : "name", createElement("button", "", createName(stream.name)), stream.paused ? " (paused)" : ""),
    createCell(formatKnown(recent, formatOnTimeShare), stream.below_target ? "bad" : ""),
    ...["late", "failed", "refused"].map((kind) => createCell(formatKnown(recent, () => formatNumber(recent[kind])), recent?.[kind] ? "" : "muted")),
    createCell(formatKnown(recent, () => formatRate(recent.offered_rate))),
    createCell(formatRate(stream.reserved_rate)),
    createCell(stream.deadline_ms < MIN_ROUNDED_DEADLINE_MS ? formatNumber(stream.deadline_ms) : formatDuration(stream.deadline_ms / 1000)),
    createElement("td", "text muted", formatKnown(recent, () => recent.on_time + recent.late > 0 ? createDeadlineBar(recent) : "–")),
    createElement("td", "route muted", ...listUnbroken(stream.route, " › ")),
  ], (stream.causes ?? []).map(describeCause));
  for (const row of rows) row.dataset.stream = stream.name;
  return rows;
}

function renderStreams(view) {
  const filter = getElement("stream-filter").value.trim().toLowerCase(), order = getElement("stream-order").value;
  const streams = view.streams.filter((stream) => stream.name.toLowerCase().includes(filter)).sort(STREAM_ORDERS[order]);
  const toggle = getElement("toggle-streams"), showsAll = toggle.ariaExpanded === "true";
  renderChildren("streams", ...(showsAll ? streams : streams.slice(0, COLLAPSED_STREAM_COUNT)).flatMap(createStreamRows));
  const hiddenCount = streams.slice(COLLAPSED_STREAM_COUNT).filter((stream) => stream.below_target).length;
  toggle.hidden = streams.length <= COLLAPSED_STREAM_COUNT;
  renderChildren("toggle-streams", showsAll ? "Show fewer streams" : `Show all ${streams.length} streams${hiddenCount > 0 ? ` (${hiddenCount} more below 99%)` : ""}`);
  getElement("no-streams").hidden = streams.length > 0 || !filter;
  for (const heading of document.querySelectorAll("th[data-order]")) heading.classList.toggle("sorted", heading.dataset.order === order);

  const overruns = view.overruns.map(({ name, offered_rate: offered, reserved_rate: reserved }) =>
    name ? `${name} offers ${formatRate(offered)}/s with ${formatRate(reserved)}/s reserved` : "a stream of another team");
  renderChildren("overruns", ...overruns.length > 0 ? [createElement("b", "", "Above reservation: "), `${overruns.join("; ")}.`] : []);
}

// A stage is marked only if it has an outage, or is the cause of a stream's misses.
function formatWorkers(live) {
  const total = formatNumber(live.workers);
  return live.worker_share === live.workers ? total : `${formatNumber(live.worker_share, 1)} of ${total}`;
}

function createStageRows(view, stage, index) {
  const { live, recent } = stage;
  const streamNames = view.streams.filter((stream) => stream.causes?.some((cause) => cause.stage === stage.name)).map((stream) => stream.name);
  const changes = (stage.changes ?? []).map((change) => ` It ${change}.`);
  // A mean over no batch is not 0.
  const createMeanCell = (format) => createCell(formatKnown(recent, () => recent.batch_size > 0 ? format() : "–"));
  return createRows("stages", stage.name, [
    createElement("td", streamNames.length > 0 || stage.outage ? "name bad" : "name", createName(stage.name), stage.held ? " (held)" : ""),
    live?.shards ? createElement("td", "name shards", ...listUnbroken(live.shards, ", ")) : createCell(formatKnown(live, () => "none"), "name"),
    createCell(formatKnown(live, formatWorkers), stage.outage && live.workers === 0 ? "bad" : ""),
    createCell(formatKnown(live, () => formatNumber(live.desired_replicas))),
    createCell(formatKnown(live, () => formatNumber(live.queued))),
    createCell(createQueueSparkline(view, index)),
    createMeanCell(() => formatPercent(recent.utilization)),
    ...["batch_size", "queue_ms", "run_ms"].map((field) => createMeanCell(() => formatNumber(recent[field], 1))),
    createMeanCell(() => formatPercent(recent.prediction_error)),
  ], streamNames.length > 0 ? [[`Causes misses of ${formatNames(streamNames)}.`, ...changes]] : []);
}

function createEventItem(event) {
  const message = event.count > 1 ? `${event.message} (×${event.count})` : event.message;
  const item = createElement("li", "", createElement("time", "", formatTime(event.unix_s)), createElement("span", "", ...listWords(message)));
  item.dataset.key = `${event.unix_s} ${message}`;
  return item;
}

function renderEvents(id, events) {
  const items = events.map(createEventItem);
  renderChildren(id, ...items.length > 0 ? items : [createElement("li", "muted", "None recorded")]);
}

// With many streams below their target, the stages' table is far below the first screen.
function createWorstStreamCards(view) {
  const [stream] = view.streams;
  if (!stream?.below_target) return [];
  const changes = view.stages.flatMap((stage) => (stage.changes ?? []).map((change) => ` Stage ${stage.name} ${change}.`));
  const heading = createElement("b", "", "Worst stream ", createName(stream.name), `, ${formatOnTimeShare(stream.recent)} on time. `);
  const card = createElement("p", `card ${stream.outage ? "outage" : "warning"}`, heading, ...describeCause(stream.causes[0]), ...changes);
  return [Object.assign(card, { id: "worst-stream" })];
}

function createAlertCard(alert) {
  const card = createElement("p", `card ${alert.severity}`, createElement("b", "", ...listWords(`${alert.title}. `)), ...listWords(alert.detail));
  card.dataset.key = alert.title;
  return card;
}

export const renderStatus = (text) => renderChildren("status", ...text ? listWords(text) : []);

export function renderView(view) {
  renderChildren("alerts", ...createWorstStreamCards(view), ...view.alerts.map(createAlertCard));
  renderTotals(view);
  renderAnswerChart(view);
  renderStreams(view);
  renderChildren("machines", ...(view.machines ?? []).map((sentence) => createElement("p", "muted", sentence)));
  renderChildren("stages", ...view.stages.flatMap((stage, index) => createStageRows(view, stage, index)));
  renderTables(view);
  renderEvents("moves", view.moves);
  renderEvents("events", view.events);
  for (const element of document.querySelectorAll(".period")) updateChildren(element, [`last ${view.summary_s} s`]);
  getElement("updated").textContent = `up to ${formatTime(view.to_unix_s)}`;
}
