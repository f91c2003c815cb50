import { ANSWER_KINDS, countAnswers, createElement, createShape, formatNumber, formatPercent, formatTime, getElement, renderChildren } from "./elements.js";

// A bar spans 0 to 125% of the deadline, so that an overrun is visible.
const BAR_SCALE = 1.25;

// Returns an entry for each second of the view, which is undefined without a record.
function listSeconds(view) {
  const seconds = Array.from({ length: view.to_unix_s - view.from_unix_s });
  for (const second of view.series) seconds[second.unix_s - view.from_unix_s] = second;
  return seconds;
}

export function createDeadlineBar({ deadline_use_p50: p50, deadline_use_p99: p99 }) {
  const createRect = (fraction, className) => createShape("rect", { y: 2, height: 10, width: Math.min(fraction, BAR_SCALE), class: className });
  return createShape("svg", { class: "bar", viewBox: `0 0 ${BAR_SCALE} 14`, preserveAspectRatio: "none", role: "img" },
    createShape("title", {}, `p50 ${formatPercent(p50)} and p99 ${formatPercent(p99)} of the deadline`),
    createRect(1, ""), createRect(p99, "p99"), createRect(p50, "p50"), createShape("line", { x1: 1, x2: 1, y1: 0, y2: 14 }));
}

// All stages have one scale, and the line has a gap where a second has no record.
export function createQueueSparkline(view, stageIndex) {
  const peak = Math.max(1, ...view.series.flatMap((second) => second.queued ?? []));
  const lengths = listSeconds(view).map((second) => second?.queued?.[stageIndex]);
  const commands = lengths.map((length, x) => length === undefined ? "" : `${lengths[x - 1] === undefined ? "M" : "L"}${x},${1 - length / peak}`);
  return createShape("svg", { class: "sparkline", viewBox: `0 0 ${lengths.length} 1`, preserveAspectRatio: "none", role: "img" },
    createShape("title", {}, `0 to ${formatNumber(peak)} requests`), createShape("path", { d: commands.join("") }));
}

function createAnswerColumn(second, x, top) {
  const shapes = second?.complete ? [] : [createShape("rect", { x, width: 1, height: top, class: "incomplete" })];
  let y = top;
  for (const kind of ANSWER_KINDS.filter((kind) => second?.[kind] > 0)) {
    y -= second[kind];
    shapes.push(createShape("rect", { x, y, width: 0.85, height: second[kind], class: kind }));
  }
  const counts = second && ANSWER_KINDS.map((kind) => `${formatNumber(second[kind])} ${kind.replace("_", " ")}`).join(", ");
  const title = second ? `${formatTime(second.unix_s)}: ${second.complete ? "" : "at least "}${counts}` : "no record";
  return createShape("g", {}, createShape("title", {}, title), ...shapes);
}

export function renderAnswerChart(view) {
  const peak = Math.max(10, ...view.series.map(countAnswers));
  const step = 10 ** Math.floor(Math.log10(peak)) / 5;
  const top = Math.ceil(peak / step) * step;
  const chart = getElement("answer-chart");
  chart.setAttribute("viewBox", `0 0 ${view.to_unix_s - view.from_unix_s} ${top}`);
  chart.replaceChildren(...listSeconds(view).map((second, x) => createAnswerColumn(second, x, top)));
  const renderAxis = (id, labels) => renderChildren(id, ...labels.map((label) => createElement("span", "", label)));
  renderAxis("y-axis", [top, top / 2, 0].map((value) => formatNumber(value)));
  renderAxis("x-axis", [view.from_unix_s, (view.from_unix_s + view.to_unix_s) / 2, view.to_unix_s].map(formatTime));
}
