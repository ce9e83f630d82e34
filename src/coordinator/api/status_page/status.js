// Signs in and polls the API. The token stays in the tab's session storage and travels only in a request header.
import { createElement, renderJob, renderJobList } from "./views.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const PAGE_JOB_COUNT = 12;
const TOKEN_KEY = "api_token";

const getElement = (id) => document.getElementById(id);

// The before_sequence of each page of jobs after the first, up to the one shown.
const pageCursors = [];
let nextPageCursor = null;
// A done job's report never changes.
let cachedReport = null;
let refreshController = new AbortController();
let pollTimer = null;

class ApiError extends Error {
  constructor(status, body) {
    super(body.error.message);
    this.status = status;
    this.leader = body.leader;
  }
}

async function fetchJson(path, signal) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body);
  return body;
}

// Keeps the nodes that are unchanged, so that polling disturbs neither focus nor a text selection.
function updateChildren(id, children) {
  const parent = getElement(id);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

function showNotice(...children) {
  getElement("notice").hidden = children.length === 0;
  updateChildren("notice", [createElement("span", {}, ...children)]);
}

async function refreshJob(jobId, signal) {
  const path = `v1/jobs/${encodeURIComponent(jobId)}`;
  const job = await fetchJson(path, signal);
  const isDone = job.state === "done";
  if (isDone && cachedReport?.job_id !== jobId) cachedReport = await fetchJson(`${path}/report.json`, signal);
  updateChildren("job", renderJob(job, isDone ? cachedReport.cluster_sizes : null, Date.now()));
}

async function refreshDashboard(signal) {
  const health = await fetchJson("v1/health", signal);
  getElement("coordinator").textContent = `${health.name} (${health.is_leader ? "leader" : "standby"})`;

  const query = new URLSearchParams({ limit: PAGE_JOB_COUNT + 1 });
  if (pageCursors.length > 0) query.set("before_sequence", pageCursors.at(-1));
  const { jobs } = await fetchJson(`v1/jobs?${query}`, signal);
  nextPageCursor = jobs.length > PAGE_JOB_COUNT ? jobs[PAGE_JOB_COUNT - 1].sequence : null;
  const jobId = decodeURIComponent(location.hash.slice(1)) || jobs[0]?.job_id;
  updateChildren("jobs", renderJobList(jobs.slice(0, PAGE_JOB_COUNT), jobId));
  getElement("newer-jobs").disabled = pageCursors.length === 0;
  getElement("older-jobs").disabled = nextPageCursor === null;
  getElement("dashboard").hidden = false;
  if (jobId) await refreshJob(jobId, signal);
}

function reportError(error) {
  if (!(error instanceof ApiError)) {
    showNotice(`Cannot refresh (${error.message}). What is shown may be out of date; retrying.`);
  } else if (error.status === 401) {
    signOut();
    showNotice("The coordinator refused this token.");
  } else {
    if (error.status === 404) updateChildren("job", []);
    const { leader } = error;
    showNotice(`${error.message}. `, leader && createElement("a", { href: leader.url }, `Open ${leader.name}.`));
  }
}

// Abandons a refresh in progress, so that a late response never replaces a newer one.
async function refreshPage() {
  clearTimeout(pollTimer);
  refreshController.abort();
  refreshController = new AbortController();
  const { signal } = refreshController;
  const hasToken = sessionStorage.getItem(TOKEN_KEY) !== null;
  getElement("sign-in").hidden = hasToken;
  getElement("sign-out").hidden = !hasToken;
  if (!hasToken || document.hidden) return;
  try {
    await refreshDashboard(signal);
    showNotice();
  } catch (error) {
    if (!signal.aborted) reportError(error);
  }
  if (!signal.aborted) pollTimer = setTimeout(refreshPage, POLL_INTERVAL_MS);
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  cachedReport = null;
  for (const id of ["coordinator", "jobs", "job"]) getElement(id).replaceChildren();
  getElement("dashboard").hidden = true;
  showNotice();
  refreshPage();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  refreshPage();
});
getElement("sign-out").addEventListener("click", signOut);
getElement("newer-jobs").addEventListener("click", () => {
  pageCursors.pop();
  refreshPage();
});
getElement("older-jobs").addEventListener("click", () => {
  if (nextPageCursor !== pageCursors.at(-1)) pageCursors.push(nextPageCursor);
  refreshPage();
});
addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
