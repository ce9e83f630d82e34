// Turns the API's documents into DOM nodes. Strings only ever become text nodes and property values.

const MAX_CLUSTER_BAR_COUNT = 150;

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

const createCaption = (text) => createElement("p", { className: "muted" }, text);
const createSpread = (...children) => createElement("div", { className: "spread" }, ...children);
const createCard = (id, title, ...children) =>
  createElement("section", { id, className: "card" }, createElement("h2", {}, title), ...children);

function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

function createBar(start, end, limit) {
  const bar = createElement("div", { hidden: end === 0 });
  bar.style.marginLeft = `min(${(100 * start) / limit}%, 100% - 2px)`;
  bar.style.width = `${(100 * (end - start)) / limit}%`;
  return createElement("div", { className: "track" }, bar);
}

function createBadge(job) {
  const state = job.blocking_nodes.length > 0 && job.finish_unix_ms === null ? "blocked" : job.state;
  return createElement("span", { className: `badge ${state}` }, state);
}

const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : seconds < 100 ? 1 : 0)} s`;
const formatTime = (unixMs) => new Date(unixMs).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

function formatBytes(size) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${(size / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

const formatTitle = (job) => job.parameters.dataset + (job.source_job_id ? ` (${job.kind})` : "");
const formatProgress = (job) =>
  job.job_seconds === null ? `${Math.round(100 * job.completed_fraction)}%` : formatSeconds(job.job_seconds);

export function renderJobList(jobs, selectedJobId) {
  if (jobs.length === 0) return [createCaption("No jobs yet. Start one with coreset submit.")];
  return jobs.map((job) =>
    createElement(
      "a",
      { href: `#${encodeURIComponent(job.job_id)}`, ariaCurrent: String(job.job_id === selectedJobId) },
      createSpread(createElement("strong", {}, formatTitle(job)), createBadge(job)),
      createSpread(
        createCaption(`${formatTime(job.submit_unix_ms)}, k = ${formatCount(job.parameters.k)}`),
        createCaption(formatProgress(job)),
      ),
    ),
  );
}

function renderSummary(job) {
  const { parameters, result } = job;
  const figures = {
    [job.job_seconds === null ? "Progress" : "Job time"]: formatProgress(job),
    k: formatCount(parameters.k),
    ε: String(parameters.epsilon),
    ...(result && {
      Rows: `${formatCount(result.point_count)} × ${result.dimension}`,
      "Coreset rows": formatCount(result.coreset_row_count),
      [result.exact_cost ? "Exact cost" : "Estimated cost"]: (result.exact_cost || result.estimated_cost).toPrecision(5),
    }),
  };
  const createFigure = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement(
    "section",
    { id: "summary", className: "card" },
    createSpread(createElement("h2", {}, formatTitle(job)), createBadge(job)),
    createCaption(`Job ${job.job_id}, key ${job.idempotency_key}, submitted ${formatTime(job.submit_unix_ms)}`),
    job.source_job_id && createCaption(`Source job ${job.source_job_id}`),
    job.rerun && createCaption(`Rerun of job ${job.rerun.original_job_id}`),
    parameters.excluded_sites.length > 0 && createCaption(`Excluded sites: ${parameters.excluded_sites.join(", ")}`),
    createElement("dl", {}, ...Object.entries(figures).map(createFigure)),
    job.job_seconds === null && createBar(0, job.completed_fraction, 1),
    job.error && createElement("p", { className: "alert" }, job.error.message),
  );
}

function renderBlockingNodes(job) {
  const rows = job.blocking_nodes.map((node) => [node.node, node.reason, formatSeconds(node.blocked_seconds)]);
  return createCard("blocking-nodes", "Blocking nodes", createTable(["Node", "Reason", "Blocked for"], rows));
}

function renderSteps(job, nowUnixMs) {
  const elapsedSeconds = Math.max(
    job.job_seconds ?? (nowUnixMs - job.submit_unix_ms) / 1000,
    ...job.steps.map((step) => step.end_seconds ?? step.start_seconds),
  );
  const rows = job.steps.map((step) => {
    const endSeconds = step.end_seconds ?? elapsedSeconds;
    const bar = createBar(step.start_seconds, endSeconds, elapsedSeconds);
    return [step.step, bar, formatSeconds(endSeconds - step.start_seconds)];
  });
  return createCard("steps", "Steps", createTable(["Step", `0 to ${formatSeconds(elapsedSeconds)}`, "Time"], rows));
}

function renderBytes(job) {
  const createMeter = (label, size, budget) => createElement("div", {}, label, createBar(0, size, budget));
  const createTotalMeter = (name, key) => {
    const sizes = createElement("span", {}, `${formatBytes(job.bytes[key])} of ${formatBytes(job.budget[key])}`);
    return createMeter(createSpread(name, sizes), job.bytes[key], job.budget[key]);
  };
  const createLinkMeter = (steps) => {
    const size = steps.reduce((sum, step) => sum + step.downstream_bytes + step.upstream_bytes, 0);
    return createMeter(formatBytes(size), size, steps[0]?.is_cross_region ? job.budget.cross_region : job.budget.total);
  };
  const rows = [...Map.groupBy(job.links, (link) => link.region)].map(([region, links]) => [
    region,
    createLinkMeter(links.filter((link) => !link.is_site_link)),
    createLinkMeter(links.filter((link) => link.is_site_link)),
  ]);
  return createCard(
    "bytes",
    job.bytes_are_upper_bound ? "Bytes against budget (upper bound after a crash)" : "Bytes against budget",
    createTotalMeter("Between regions", "cross_region"),
    createTotalMeter("All links", "total"),
    createTable(["Relay of", "With coordinator", "With sites"], rows),
  );
}

function renderClusterSizes(sizes) {
  const indexes = [...sizes.keys()].sort((left, right) => sizes[right] - sizes[left]);
  const getSize = (rank) => sizes[indexes[rank]];
  const barCount = Math.min(sizes.length, MAX_CLUSTER_BAR_COUNT);
  const bars = Array.from({ length: barCount }, (_, barIndex) => {
    const rank = Math.floor((barIndex * sizes.length) / barCount);
    const bar = createElement("div", { title: `Center ${indexes[rank]}: ${formatCount(getSize(rank))} rows` });
    // Sizes often span orders of magnitude.
    bar.style.height = `${100 * Math.sqrt(getSize(rank) / getSize(0))}%`;
    return bar;
  });
  const [largest, median, smallest] = [0, sizes.length >> 1, sizes.length - 1].map(getSize).map(formatCount);
  return createCard(
    "cluster-sizes",
    "Cluster sizes",
    createElement("div", { className: "histogram" }, ...bars),
    createCaption(
      `${formatCount(sizes.length)} clusters by size, on a square-root scale. ` +
        `Rows: largest ${largest}, median ${median}, smallest ${smallest}.`,
    ),
  );
}

// clusterSizes is null unless the job is done.
export function renderJob(job, clusterSizes, nowUnixMs) {
  return [
    renderSummary(job),
    job.blocking_nodes.length > 0 && renderBlockingNodes(job),
    job.steps.length > 0 && renderSteps(job, nowUnixMs),
    job.budget.total > 0 && renderBytes(job),
    clusterSizes?.length > 0 && renderClusterSizes(clusterSizes),
  ].filter(Boolean);
}
