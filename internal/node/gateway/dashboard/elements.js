// Formats values and creates elements. Every name reaches the page as a text node.

export const ANSWER_KINDS = ["on_time", "late", "failed", "refused"];

export const getElement = (id) => document.getElementById(id);
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
export const countAnswers = (counts) => sumValues(ANSWER_KINDS.map((kind) => counts[kind]));
export const formatNumber = (value, digits = 0) => value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits });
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
