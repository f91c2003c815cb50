// Signs in, polls /v1/overview, and opens the explanations of streams and requests.

import { createElement, formatTime, getElement } from "./elements.js";
import { renderStatus, renderView, summarizeStatus } from "./view.js";

const POLL_INTERVAL_MS = 1000;
// A gateway takes up to 2 s to find that a cell does not answer.
const FETCH_TIMEOUT_MS = 4000;

// The status line keeps a text this long, unless the severity rises. The rest of the page never waits.
const STATUS_HOLD_MS = 5000;
const SEVERITIES = ["unknown", "healthy", "warning", "outage"];

let lastView;
let statusHeldUntil = 0;

function showStatus(className, text) {
  getElement("status").className = className;
  renderStatus(text);
  document.title = text ? `Vireo: ${text}` : "Vireo";
  statusHeldUntil = 0;
}

// The outage of a cell or a stage ranks above the misses that it causes.
const rankStatus = (className, text) => SEVERITIES.indexOf(className) + Number(text.startsWith("Outage:"));

// Counts and conditions change every second during an incident, faster than anyone reads them.
function showViewStatus(className, text) {
  const status = getElement("status");
  const isMoreSevere = rankStatus(className, text) > rankStatus(status.className, status.textContent);
  const isChanged = className !== status.className || text !== status.textContent;
  if (isMoreSevere || isChanged && performance.now() >= statusHeldUntil) {
    showStatus(className, text);
    if (className === "warning" || className === "outage") statusHeldUntil = performance.now() + STATUS_HOLD_MS;
  }
}

function storeToken(token) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("overview").hidden = true;
  getElement("updated").textContent = "";
  getElement("explanation").close();
  getElement("open-lookup").hidden = true;
  getElement("lookup").close();
  getElement("lookup-form").reset();
  getElement("lookup-text").replaceChildren();
  for (const id of ["stream-filter", "node-filter"]) getElement(id).value = "";
  showStatus("", "");
}

function rejectToken(reason) {
  storeToken("");
  showStatus("outage", `Not a valid token: ${reason}`);
}

// fetch fails on a character that a header cannot hold as it does on a network error.
function signIn(token) {
  const invalidCharacter = token?.match(/[^!-~]/u)?.[0];
  if (invalidCharacter) rejectToken(`it contains the character ${JSON.stringify(invalidCharacter)}`);
  else storeToken(token);
}

// Throws an Error whose message is for the user, with the HTTP status if the gateway answered.
async function fetchDocument(path, token) {
  let response, body;
  try {
    response = await fetch(`../v1/${path}`, { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    body = await response.json();
  } catch (cause) {
    throw new Error("the gateway does not answer", { cause });
  }
  if (!response.ok) throw Object.assign(new Error(body.error?.message ?? `the answer has status ${response.status}`), { status: response.status });
  return body;
}

async function refreshView() {
  const token = sessionStorage.getItem("token");
  if (!token) return;
  const overview = getElement("overview");
  try {
    const view = await fetchDocument("overview", token);
    if (token !== sessionStorage.getItem("token")) return;
    lastView = view;
    renderView(view);
    showViewStatus(...summarizeStatus(view));
    overview.hidden = false;
    getElement("open-lookup").hidden = false;
    overview.classList.remove("stale");
  } catch (error) {
    if (token !== sessionStorage.getItem("token")) return;
    if (error.status === 401) return rejectToken(error.message);
    showStatus("outage", `${overview.hidden ? "No figures" : "These figures are stale"}: ${error.message}`);
    overview.classList.add("stale");
  }
}

async function pollView() {
  if (document.hidden) {
    getElement("overview").classList.add("stale");
    if (sessionStorage.getItem("token")) showStatus("unknown", "Not updated while the tab is hidden");
  } else {
    await refreshView();
  }
  setTimeout(pollView, POLL_INTERVAL_MS);
}

// Fills the element called id. Its heading, if any, precedes the text.
async function loadExplanation(id, parameters, createHeading = () => []) {
  const content = createElement("div", "", "Loading…"); // a late answer to another question has its own
  getElement(id).replaceChildren(content);
  try {
    const { text } = await fetchDocument(`explanation?${new URLSearchParams(parameters)}`, sessionStorage.getItem("token"));
    // Paragraphs with aligned columns scroll, and the others wrap.
    const isTable = (paragraph) => paragraph.includes("  ") && !paragraph.startsWith("Request ");
    content.replaceChildren(...createHeading(), ...text.split("\n\n").map((paragraph) => createElement("pre", isTable(paragraph) ? "" : "prose", paragraph)));
  } catch (error) {
    content.textContent = `No explanation: ${error.message}`;
  }
}

function openExplanation(stream) {
  getElement("explanation-title").textContent = `vireo explain --stream ${stream}`;
  getElement("explanation").showModal();
  loadExplanation("explanation-text", { stream, utc_offset_s: -60 * new Date().getTimezoneOffset() });
}

function openLookup() {
  const select = getElement("lookup-stream");
  const selected = select.value;
  const names = lastView.streams.map((stream) => stream.name).sort();
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === selected)));
  getElement("lookup").showModal();
}

getElement("open-lookup").addEventListener("click", openLookup);
getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const createHeading = () => [createElement("p", "note", `Read at ${formatTime(Date.now() / 1000)}. Look it up again to update this.`)];
  // The field has the stored key, and the gateway removes one level of quotes.
  const key = getElement("lookup-key").value.replace(/^".*/s, (text) => `"${text.replace(/["\\]/g, "\\$&")}"`);
  loadExplanation("lookup-text", { stream: getElement("lookup-stream").value, key }, createHeading);
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  getElement("token").value = "";
  refreshView();
});
getElement("sign-out").addEventListener("click", () => storeToken(""));
for (const toggle of document.querySelectorAll("button[aria-expanded]")) {
  toggle.addEventListener("click", () => {
    toggle.ariaExpanded = String(toggle.ariaExpanded !== "true");
    renderView(lastView);
  });
}
getElement("overview").addEventListener("input", () => renderView(lastView));
for (const heading of document.querySelectorAll("th[data-order]")) {
  heading.addEventListener("click", () => {
    getElement("stream-order").value = heading.dataset.order;
    renderView(lastView);
  });
}
getElement("streams").addEventListener("click", (event) => {
  const stream = event.target.closest("tr")?.dataset.stream;
  // A drag that selects text ends with a click too.
  if (stream !== undefined && (getSelection().isCollapsed || event.target.closest("button"))) openExplanation(stream);
});
document.addEventListener("visibilitychange", () => document.hidden || refreshView());
signIn(sessionStorage.getItem("token"));
pollView();
