// Formats values and creates elements. Every name reaches the page as a text node.

export const ANSWER_KINDS = ["on_time", "late", "failed", "refused"];

export const getElement = (id) => document.getElementById(id);
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
export const countAnswers = (counts) => sumValues(ANSWER_KINDS.map((kind) => counts[kind]));
export const formatNumber = (value, digits = 0) => value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
// Two significant digits keep a low rate from reading 0.
export const formatRate = (rate) => rate < 10 ? rate.toLocaleString("en-US", { maximumSignificantDigits: 2 }) : formatNumber(rate);
export const formatPercent = (ratio, digits = 0) => `${formatNumber(100 * ratio, digits)}%`;
export const formatTime = (unixSecond) => new Date(unixSecond * 1000).toLocaleTimeString("en-GB");

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// Makes parent's children equal to children, and keeps each node that need not change. So an update
// neither clears a selection, nor moves the focus, nor cancels a click. data-key identifies a node that can move.
export function updateChildren(parent, children) {
  const getKey = (node) => node.dataset?.key ?? node.nodeName;
  const candidates = Map.groupBy(parent.childNodes, getKey);
  const nodes = children.map((child) => {
    const node = child instanceof Node ? child : new Text(child);
    const existing = candidates.get(getKey(node))?.shift();
    return existing ? updateNode(existing, node) : node;
  });
  for (const unused of candidates.values()) unused.forEach((node) => node.remove());
  // Moving a node would clear its selection and its focus, so the others move around the one that has either.
  const isInUse = (node) => node.contains(getSelection().anchorNode) || node.contains(document.activeElement);
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node.parentNode === parent && isInUse(node)) {
      while (next !== node) next = removeNode(next);
    }
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

// Returns the node that followed.
function removeNode(node) {
  const next = node.nextSibling;
  node.remove();
  return next;
}

function updateNode(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
  } else if (!node.isEqualNode(model)) {
    for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of model.attributes) node.setAttribute(name, value);
    updateChildren(node, [...model.childNodes]);
  }
  return node;
}

export const renderChildren = (id, ...children) => updateChildren(getElement(id), children);

export const createName = (name) => createElement("bdi", "", name);
// A line breaks between the texts, and inside one only if it is wider than its parent.
export const listUnbroken = (texts, separator) => texts.flatMap((text, index) => [index > 0 ? separator : "", createElement("span", "unbroken", text)]);

// Returns a row, and a full-width row for each of notes. A narrow window shows the cells' labels.
export function createRows(bodyId, key, cells, notes) {
  const headings = getElement(bodyId).parentElement.tHead.rows[0].cells;
  cells.forEach((cell, index) => { cell.dataset.label = headings[index].dataset.label ?? headings[index].textContent; });
  const rows = [createElement("tr", "", ...cells), ...notes.map((note) =>
    createElement("tr", "cause", Object.assign(createElement("td", "", ...note), { colSpan: cells.length })))];
  rows.forEach((row, index) => { row.dataset.key = `${index} ${key}`; });
  return rows;
}

export function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${formatNumber(Math.max(seconds / unitSeconds, 1))} ${unit}`;
}
