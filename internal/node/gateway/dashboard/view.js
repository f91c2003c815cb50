// Renders the answer of /v1/overview. The gateway makes every judgement, and omits what it does not know.

import { createDeadlineBar, createQueueSparkline, renderAnswerChart } from "./charts.js";
import { ANSWER_KINDS, countAnswers, createElement, formatNumber, formatPercent, formatTime, getElement, sumValues } from "./elements.js";

const UNKNOWN = "unknown";
// Streams that meet their target fill the table up to this many rows.
const MIN_STREAM_ROWS = 8;
const MAX_LISTED_NAMES = 3;

const createName = (name) => createElement("bdi", "", name);
const createCell = (content, className = "") => createElement("td", content === UNKNOWN ? "muted" : className, content);
const listMissingStreams = (view) => view.streams.filter((stream) => stream.below_target);

// Returns UNKNOWN if source is absent.
const formatKnown = (source, format) => source ? format(source) : UNKNOWN;

// Rounds down, so that 100.00% means no miss at all.
function formatOnTimeShare(counts) {
  return countAnswers(counts) === 0 ? "–" : formatPercent(Math.floor(1e4 * counts.on_time / countAnswers(counts)) / 1e4, 2);
}

function formatNames(names) {
  const remainingCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(", ") + (remainingCount > 0 ? ` and ${remainingCount} more` : "");
}

// Returns a row, and a full-width row for each of notes. A narrow window shows the cells' labels.
function createRows(bodyId, cells, notes) {
  const headings = getElement(bodyId).parentElement.tHead.rows[0].cells;
  cells.forEach((cell, index) => { cell.dataset.label = headings[index].dataset.label ?? headings[index].textContent; });
  return [createElement("tr", "", ...cells), ...notes.map((note) =>
    createElement("tr", "cause", Object.assign(createElement("td", "", ...note), { colSpan: cells.length })))];
}

// Returns the class and the text of the page's one-line status.
export function summarizeStatus(view) {
  const outages = view.alerts.filter((alert) => alert.severity === "outage");
  if (outages.length > 0) return ["outage", `Outage: ${formatNames(outages.map((alert) => alert.title))}`];
  const missingCount = listMissingStreams(view).length;
  const warnings = view.alerts.map((alert) => alert.title);
  const severity = view.streams.some((stream) => stream.outage) ? "outage" : "warning";
  if (missingCount > 0) return [severity, [`${missingCount} of ${view.streams.length} streams below 99% on time`, ...warnings].join(". ")];
  if (warnings.length > 0) return ["warning", formatNames(warnings)];
  if (!view.streams.some((stream) => stream.recent && countAnswers(stream.recent) > 0)) return ["unknown", `No answers in the last ${view.summary_s} s`];
  return ["healthy", "Every stream is at least 99% on time"];
}

function renderTotals(view) {
  const sumStreams = (field) => sumValues(view.streams.map((stream) => stream.recent[field]));
  const totals = view.streams.every((stream) => stream.recent) && Object.fromEntries([...ANSWER_KINDS, "offered_rate"].map((field) => [field, sumStreams(field)]));
  const formatTotal = (field) => formatKnown(totals, () => formatNumber(totals[field]));
  const workers = formatKnown(view.stages.every((stage) => stage.live), () => formatNumber(sumValues(view.stages.map((stage) => stage.live.workers))));
  const period = `${view.summary_s} s`;
  const tiles = [
    [`On time, ${period}`, formatKnown(totals, formatOnTimeShare), listMissingStreams(view).length > 0],
    ["Offered/s", formatTotal("offered_rate")],
    ["Workers", workers, view.stages.some((stage) => stage.outage && stage.live.workers === 0)],
    [`Late, ${period}`, formatTotal("late")],
    [`Failed, ${period}`, formatTotal("failed")],
    [`Refused, ${period}`, formatTotal("refused")],
  ];
  getElement("totals").replaceChildren(...tiles.map(([label, value, isBad]) =>
    createElement("div", "card", createElement("small", "", label), createElement("strong", value === UNKNOWN ? "muted" : isBad ? "bad" : "", value))));
}

function describeCause(cause) {
  const label = [formatNumber(cause.count), cause.answer, cause.code && `as ${cause.code}`, cause.stage && `at ${cause.stage}`];
  return [createElement("b", "", label.filter(Boolean).join(" ")), `: ${cause.reason}.`];
}

function createStreamRows(stream) {
  const { recent } = stream;
  const rows = createRows("streams", [
    createElement("td", stream.below_target ? "name bad" : "name", createElement("button", "", createName(stream.name)), stream.paused ? " (paused)" : ""),
    createCell(formatKnown(recent, formatOnTimeShare), stream.below_target ? "bad" : ""),
    ...["late", "failed", "refused"].map((kind) => createCell(formatKnown(recent, () => formatNumber(recent[kind])), recent?.[kind] ? "" : "muted")),
    createCell(formatKnown(recent, () => formatNumber(recent.offered_rate))),
    createCell(formatNumber(stream.reserved_rate)),
    createCell(formatNumber(stream.deadline_ms)),
    createElement("td", "text muted", formatKnown(recent, () => recent.on_time + recent.late > 0 ? createDeadlineBar(recent) : "–")),
    createElement("td", "route muted", stream.route.join(" › ")),
  ], (stream.causes ?? []).map(describeCause));
  for (const row of rows) row.dataset.stream = stream.name;
  return rows;
}

function renderStreams(view, showsAll) {
  const rowCount = Math.max(MIN_STREAM_ROWS, listMissingStreams(view).length);
  const body = getElement("streams");
  const focusedName = document.activeElement.closest("#streams tr")?.dataset.stream;
  body.replaceChildren(...(showsAll ? view.streams : view.streams.slice(0, rowCount)).flatMap(createStreamRows));
  [...body.rows].find((row) => row.dataset.stream === focusedName)?.querySelector("button").focus({ preventScroll: true });
  const toggle = getElement("toggle-streams");
  toggle.hidden = view.streams.length <= rowCount;
  toggle.textContent = showsAll ? "Show fewer streams" : `Show all ${view.streams.length} streams`;

  const overruns = view.overruns.map(({ name, offered_rate: offered, reserved_rate: reserved }) =>
    name ? `${name} offers ${formatNumber(offered)}/s with ${formatNumber(reserved)}/s reserved` : "a stream of another team");
  getElement("overruns").replaceChildren(...overruns.length > 0 ? [createElement("b", "", "Above reservation: "), `${overruns.join("; ")}.`] : []);
}

// A stage is marked only if it has an outage, or is the cause of a stream's misses.
function createStageRows(view, stage, index) {
  const { live, recent } = stage;
  const streamNames = view.streams.filter((stream) => stream.causes?.some((cause) => cause.stage === stage.name)).map((stream) => stream.name);
  const changes = (stage.changes ?? []).map((change) => ` It ${change}.`);
  // A mean over no batch is not 0.
  const createMeanCell = (format) => createCell(formatKnown(recent, () => recent.batch_size > 0 ? format() : "–"));
  return createRows("stages", [
    createElement("td", streamNames.length > 0 || stage.outage ? "name bad" : "name", createName(stage.name),
      stage.members.length > 1 ? createElement("small", "", ` (${stage.members.join(", ")})`) : ""),
    createCell(formatKnown(live, () => live.shards?.join(", ") ?? "none"), "name"),
    createCell(formatKnown(live, () => formatNumber(live.workers)), stage.outage && live.workers === 0 ? "bad" : ""),
    createCell(formatKnown(live, () => formatNumber(live.desired_replicas))),
    createCell(formatKnown(live, () => formatNumber(live.queued))),
    createCell(createQueueSparkline(view, index)),
    createMeanCell(() => formatPercent(recent.utilization)),
    ...["batch_size", "queue_ms", "run_ms"].map((field) => createMeanCell(() => formatNumber(recent[field], 1))),
    createMeanCell(() => formatPercent(recent.prediction_error)),
  ], streamNames.length > 0 ? [[`Causes misses of ${formatNames(streamNames)}.`, ...changes]] : []);
}

function renderEvents(id, events) {
  const items = events.map((event) => createElement("li", "", createElement("time", "", formatTime(event.unix_s)),
    createElement("span", "", event.count > 1 ? `${event.message} (×${event.count})` : event.message)));
  getElement(id).replaceChildren(...items.length > 0 ? items : [createElement("li", "muted", "None recorded")]);
}

// With many streams below their target, the stages' table is far below the first screen.
function createCauseCards(view) {
  const stream = view.streams.find((candidate) => candidate.outage);
  if (!stream) return [];
  const changes = view.stages.flatMap((stage) => (stage.changes ?? []).map((change) => ` Stage ${stage.name} ${change}.`));
  const heading = createElement("b", "", "Worst stream ", createName(stream.name), ", ");
  return [createElement("p", "card outage", heading, ...describeCause(stream.causes[0]), ...changes)];
}

export function renderView(view, showsAllStreams) {
  getElement("alerts").replaceChildren(...view.alerts.map((alert) =>
    createElement("p", `card ${alert.severity}`, createElement("b", "", `${alert.title}. `), alert.detail)), ...createCauseCards(view));
  renderTotals(view);
  renderAnswerChart(view);
  renderStreams(view, showsAllStreams);
  getElement("stages").replaceChildren(...view.stages.flatMap((stage, index) => createStageRows(view, stage, index)));
  renderEvents("moves", view.moves);
  renderEvents("events", view.events);
  for (const element of document.querySelectorAll(".period")) element.textContent = `last ${view.summary_s} s`;
  getElement("updated").textContent = `up to ${formatTime(view.to_unix_s)}`;
}
