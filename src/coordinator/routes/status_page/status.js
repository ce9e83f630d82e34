// Signs in and polls the API. The token stays in the tab's session storage and travels only in a request header.
import { createElement, updateChildren } from "./elements.js";
import { renderFleet, renderFleetBadge } from "./fleet.js";
import { renderJob, renderJobList } from "./views.js";

const POLL_INTERVAL_MS = 1000;
const FLEET_INTERVAL_MS = 15000;
const FLEET_HASH = "#fleet";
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
let fleetController = new AbortController();
let nextFleetRefreshTime = 0;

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
  // A seed can exceed the integers that a Number holds.
  const keepSeedText = (key, value, context) => (key === "seed" ? (context?.source ?? value) : value);
  const body = JSON.parse(await response.text(), keepSeedText);
  if (!response.ok) throw new ApiError(response.status, body);
  return body;
}

const showChildren = (id, children) => updateChildren(getElement(id), children);

function showNotice(...children) {
  getElement("notice").hidden = children.length === 0;
  showChildren("notice", [createElement("span", {}, ...children)]);
}

async function refreshJob(jobId, signal) {
  const path = `v1/jobs/${encodeURIComponent(jobId)}`;
  const job = await fetchJson(path, signal);
  const isDone = job.state === "done";
  if (isDone && cachedReport?.job_id !== jobId) {
    cachedReport = await fetchJson(`${path}/report.json?partition_limit=50`, signal);
  }
  showChildren("job", renderJob(job, isDone ? cachedReport : null, Date.now()));
}

async function refreshJobs(signal) {
  const search = getElement("search").value.trim();
  const query = new URLSearchParams({ limit: PAGE_JOB_COUNT + 1 });
  if (pageCursors.length > 0) query.set("before_sequence", pageCursors.at(-1));
  const { jobs } = await fetchJson(`v1/jobs?${query}&search=${encodeURIComponent(search)}`, signal);
  nextPageCursor = jobs.length > PAGE_JOB_COUNT ? jobs[PAGE_JOB_COUNT - 1].sequence : null;
  // The URL always names the job that is shown, so that a copy of it opens the same one.
  if (!location.hash && jobs.length > 0) history.replaceState(null, "", `#${jobs[0].job_id}`);
  const jobId = location.hash.slice(1);
  showChildren("jobs", renderJobList(jobs.slice(0, PAGE_JOB_COUNT), jobId, search !== ""));
  getElement("newer-jobs").disabled = pageCursors.length === 0;
  getElement("older-jobs").disabled = nextPageCursor === null;
  if (jobId) await refreshJob(jobId, signal);
}

// Probes cross metered links, and wait for dead nodes, so they run seldom and beside the other requests.
async function refreshFleet() {
  fleetController.abort();
  fleetController = new AbortController();
  const { signal } = fleetController;
  nextFleetRefreshTime = performance.now() + FLEET_INTERVAL_MS;
  const { nodes } = await fetchJson("v1/nodes", signal);
  showChildren("fleet-badge", [renderFleetBadge(nodes)]);
  if (location.hash !== FLEET_HASH) return;
  const fetchDataset = async (name) => ({
    name,
    ...(await fetchJson(`v1/datasets/${encodeURIComponent(name)}/partitions?partition_offset=-1`, signal)),
  });
  const { datasets } = await fetchJson("v1/datasets", signal);
  showChildren("fleet-cards", renderFleet(nodes, await Promise.all(datasets.map(fetchDataset)), Date.now()));
}

async function refreshDashboard(signal) {
  const health = await fetchJson("v1/health", signal);
  getElement("coordinator").textContent = `${health.name} (${health.is_leader ? "leader" : "standby"})`;
  const isFleetShown = location.hash === FLEET_HASH;
  // Either request fails on a standby, or with a wrong token.
  await (isFleetShown ? fetchJson("v1/jobs?limit=0", signal) : refreshJobs(signal));
  getElement("views").hidden = false;
  getElement("dashboard").hidden = isFleetShown;
  getElement("fleet-cards").hidden = !isFleetShown;
  showNotice(...[health.job_store_error].filter(Boolean));
  if (performance.now() < nextFleetRefreshTime) return;
  refreshFleet().catch((error) => {
    if (error.name === "AbortError") return;
    showChildren("fleet-badge", []);
    showChildren("fleet-cards", [createElement("p", { className: "alert" }, error.message)]);
    nextFleetRefreshTime = 0;
  });
}

function reportError(error) {
  if (!(error instanceof ApiError)) {
    showNotice(`Cannot refresh (${error.message}). What is shown may be out of date; retrying.`);
  } else if (error.status === 401) {
    signOut();
    showNotice("The coordinator refused this token.");
  } else {
    if (error.status === 404) showChildren("job", []);
    const { leader } = error;
    const link = leader && createElement("a", { href: `${leader.url}/${location.hash}` }, `Open ${leader.name}.`);
    showNotice(`${error.message}. `, link);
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
  } catch (error) {
    if (!signal.aborted) reportError(error);
  }
  if (!signal.aborted) pollTimer = setTimeout(refreshPage, POLL_INTERVAL_MS);
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  cachedReport = null;
  fleetController.abort();
  nextFleetRefreshTime = 0;
  for (const id of ["coordinator", "jobs", "job", "fleet-badge", "fleet-cards"]) getElement(id).replaceChildren();
  for (const id of ["views", "dashboard", "fleet-cards"]) getElement(id).hidden = true;
  showNotice();
  refreshPage();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // Chat and mail programs put quotes and invisible characters around what is copied.
  const token = getElement("token").value.replace(/^[\s\p{QMark}\p{Cf}`]+|[\s\p{QMark}\p{Cf}`]+$/gu, "");
  event.target.reset();
  if (!/^[ -~]+$/.test(token)) return showNotice("A token has only ASCII characters. Copy it from its file.");
  sessionStorage.setItem(TOKEN_KEY, token);
  refreshPage();
});
getElement("search").addEventListener("input", () => {
  pageCursors.length = 0;
  refreshPage();
});
// On a narrow screen the job is above the list.
getElement("jobs").addEventListener("click", (event) => event.target.closest("a") && scrollTo(0, 0));
getElement("sign-out").addEventListener("click", signOut);
getElement("newer-jobs").addEventListener("click", () => {
  pageCursors.pop();
  refreshPage();
});
getElement("older-jobs").addEventListener("click", () => {
  if (nextPageCursor !== pageCursors.at(-1)) pageCursors.push(nextPageCursor);
  refreshPage();
});
addEventListener("hashchange", () => {
  if (location.hash === FLEET_HASH) nextFleetRefreshTime = 0;
  refreshPage();
});
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
