// Renders the limited streams, the backlogs, the nodes, the zones and the partitions. A table without rows is hidden.

import { createElement, createName, createRows, formatDuration, formatNumber, formatRate, formatTime, getElement, listUnbroken, renderChildren, sumValues } from "./elements.js";

const COLLAPSED_ROW_COUNT = 8;
const INCOMPLETE_NOTE = "Incomplete, because a cell does not answer";
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });
const STATE_ORDER = ["missing", "unknown", "slow", "present"];
const ROLE_ORDER = ["worker", "dispatcher", "gateway", "log", "spare"];

const createNumberCell = (value = 0, className = "") => createElement("td", value > 0 ? className : "muted", formatNumber(value));
const createNameCell = (name) => createElement("td", "name", createName(name));

// Renders the first of items into the table called id, or all while its toggle is expanded. createCells returns an item's key and cells.
function renderTable(id, items, createCells) {
  const toggle = getElement(`toggle-${id}`), showsAll = !toggle || toggle.ariaExpanded === "true";
  renderChildren(id, ...(showsAll ? items : items.slice(0, COLLAPSED_ROW_COUNT)).flatMap((item) => createRows(id, ...createCells(item), [])));
  getElement(`${id}-card`).hidden = items.length === 0;
  if (toggle) {
    toggle.hidden = items.length <= COLLAPSED_ROW_COUNT;
    renderChildren(toggle.id, showsAll ? "Show fewer" : `Show all ${formatNumber(items.length)}`);
  }
}

function createLimitCells(limit) {
  return [limit.stream, [createNameCell(limit.stream), createElement("td", "", formatRate(limit.refused_rate)), createElement("td", "reason", limit.reasons.join("; "))]];
}

function createBacklogCells(backlog) {
  const finish = backlog.remaining_s ? `in ${formatDuration(backlog.remaining_s)}` : backlog.count > 0 ? backlog.state ?? "unknown" : "–";
  return [backlog.stream, [
    createNameCell(backlog.stream), createNumberCell(backlog.count),
    ...[formatNumber(backlog.waiting_bytes / 2 ** 20, 1), formatRate(backlog.rate)].map((text) => createElement("td", "", text)),
    createElement("td", backlog.late_count ? "bad" : "", backlog.late_count ? `${finish}, ${formatNumber(backlog.late_count)} late` : finish),
  ]];
}

function describeState(node, view) {
  if (node.state !== "missing") return node.state;
  const ageSeconds = view.to_unix_s - node.missing_since_unix_s;
  return ageSeconds < 12 * 3600 ? `missing since ${formatTime(node.missing_since_unix_s)}` : `missing for ${formatDuration(ageSeconds)}`;
}

function createNodeCells(node, view) {
  return [`${node.role} ${node.name}`, [
    createNameCell(node.name),
    createElement("td", "text", node.note ? `${node.role} (${node.note})` : node.role),
    createElement("td", node.state === "present" ? "text muted" : "text bad", describeState(node, view)),
    createElement("td", "name", ...node.zone ? [createName(node.zone)] : []),
    createElement("td", "", ...node.partition ? [node.partition] : []),
    createElement("td", "", ...node.slots ? [formatNumber(node.slots)] : []),
    createElement("td", "route muted", ...listUnbroken(node.stages ?? [], ", ")),
  ]];
}

const compareNodes = (a, b) => STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state) ||
  ROLE_ORDER.indexOf(a.role) - ROLE_ORDER.indexOf(b.role) || NAME_COLLATOR.compare(a.name, b.name);

// A node matches if each word of the filter is part of its name, role, state, zone or stages.
function renderNodes(view) {
  const nodes = view.nodes ?? [], words = getElement("node-filter").value.toLowerCase().split(/\s+/);
  const matching = nodes.filter((node) => {
    const text = [node.name, node.role, node.state, node.zone, ...node.stages ?? []].join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  });
  renderTable("nodes", matching.sort(compareNodes), (node) => createNodeCells(node, view));
  getElement("nodes-card").hidden = nodes.length === 0;
  getElement("no-nodes").hidden = matching.length > 0;
  const answering = nodes.filter((node) => node.state !== "missing"), nodesByRole = Map.groupBy(answering, (node) => node.role);
  const counts = [
    ...["workers", "dispatchers", "gateways", "log nodes", "spares"].map((label, index) => [label, nodesByRole.get(ROLE_ORDER[index])?.length ?? 0]),
    ["slots", sumValues(answering.map((node) => node.slots ?? 0))], ["missing", nodes.length - answering.length],
  ];
  const summary = listUnbroken(counts.map(([label, count]) => `${label} ${formatNumber(count)}`), " · ");
  renderChildren("node-summary", ...view.nodes_incomplete ? [INCOMPLETE_NOTE] : summary);
  for (const id of ["zones-note", "partitions-note"]) renderChildren(id, view.nodes_incomplete ? INCOMPLETE_NOTE : "Nodes that answer");
}

function createGroupCells(group, roles) {
  return [group.name, [
    createNameCell(group.name || "no zone"), ...roles.map((role) => createNumberCell(group.roles[role])),
    createNumberCell(group.slots),
    group.unknown ? createElement("td", "bad", `${formatNumber(group.missing)}, and ${formatNumber(group.unknown)} unknown`) : createNumberCell(group.missing, "bad"),
    createNumberCell(group.slow, "bad"),
  ]];
}

export function renderTables(view) {
  renderTable("limits", view.limits ?? [], createLimitCells);
  renderTable("backlogs", view.backlogs ?? [], createBacklogCells);
  renderNodes(view);
  renderTable("zones", view.zones ?? [], (zone) => createGroupCells(zone, ["log", "dispatcher", "gateway", "spare", "worker"]));
  renderTable("partitions", view.partitions ?? [], (partition) => createGroupCells(partition, ["log", "dispatcher", "worker"]));
}
