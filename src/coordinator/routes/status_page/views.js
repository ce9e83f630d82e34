// Turns the API's job documents into DOM nodes.
import {
  createBar, createCaption, createCard, createElement, createFigures, createScrollingTable, createSpread, createTable,
  formatBytes, formatCount, formatSeconds, formatTime,
} from "./elements.js";

const MAX_CLUSTER_BAR_COUNT = 150;

function createBadge(job) {
  const state = job.blocking_nodes.length > 0 && job.finish_unix_ms === null ? "blocked" : job.state;
  return createElement("span", { className: `badge ${state}` }, state);
}

const formatTitle = (job) => job.parameters.dataset + (job.source_job_id ? ` (${job.kind})` : "");
const formatProgress = (job) =>
  job.job_seconds === null ? `${Math.round(100 * job.completed_fraction)}%` : formatSeconds(job.job_seconds);

export function renderJobList(jobs, selectedJobId, isFiltered) {
  if (jobs.length === 0) {
    return [createCaption(isFiltered ? "No job matches." : "No jobs yet. Start one with coreset submit.")];
  }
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
    ...(job.remaining_seconds != null && { "Time left": `about ${Math.ceil(job.remaining_seconds)} s` }),
    k: formatCount(parameters.k),
    ε: String(parameters.epsilon),
    Metric: parameters.metric,
    Scaling: parameters.standardize ? "standardized" : "none",
    Seed: String(parameters.seed),
    ...(result && {
      Rows: `${formatCount(result.point_count)} × ${result.dimension}`,
      "Coreset rows": formatCount(result.coreset_row_count),
      [result.exact_cost ? "Exact cost" : "Estimated cost"]: (result.exact_cost || result.estimated_cost).toPrecision(5),
    }),
  };
  return createElement(
    "section",
    { id: "summary", className: "card" },
    createSpread(createElement("h2", {}, formatTitle(job)), createBadge(job)),
    createCaption(`Job ${job.job_id}, key ${job.idempotency_key}, submitted ${formatTime(job.submit_unix_ms)}`),
    job.source_job_id && createCaption(`Source job ${job.source_job_id}`),
    job.rerun && createCaption(`Rerun of job ${job.rerun.original_job_id}`),
    parameters.excluded_sites.length > 0 && createCaption(`Excluded sites: ${parameters.excluded_sites.join(", ")}`),
    createFigures(figures),
    job.job_seconds === null && createBar(0, job.completed_fraction, 1),
    job.error && createElement("p", { className: "alert" }, job.error.message),
  );
}

function renderAccuracy({ accuracy, parameters }) {
  const formatPercent = (share) => `${(100 * share).toFixed(2)}%`;
  const createMeter = (name, error) => {
    const value = createElement("span", {}, `${formatPercent(error)} (ε = ${formatPercent(parameters.epsilon)})`);
    return createElement("div", {}, createSpread(name, value), createBar(0, error, parameters.epsilon));
  };
  return createCard(
    "accuracy",
    "Accuracy",
    accuracy.probe_count > 0 && createMeter("Largest error on probes", accuracy.max_probe_error),
    ...(accuracy.attempt_count === undefined ? [] : [
      createMeter("Estimated cost error", accuracy.estimated_error),
      createMeter("From sampling", accuracy.sampling_error),
      createMeter("From quantization", accuracy.noise_error),
      createCaption("For centers that were fitted to the coreset."),
    ]),
  );
}

function renderVersions({ versions }) {
  const formatPartitions = ({ partitions, partition_count: partitionCount }) => {
    if (partitionCount > partitions.length) return `${formatCount(partitionCount)} partitions`;
    const names = partitions.map((partition) => partition.name).sort(new Intl.Collator("en", { numeric: true }).compare);
    return names.length > 2 ? `${names[0]} to ${names.at(-1)} (${names.length})` : names.join(", ");
  };
  const rows = versions.map((version) => [
    version.site, String(version.version), formatPartitions(version), formatCount(version.row_count),
  ]);
  const title = `Pinned versions (${formatCount(versions.length)})`;
  return createCard("versions", title, createScrollingTable(["Site", "Version", "Partitions", "Rows"], rows));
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
    job.bytes_are_upper_bound ? "Bytes against budget (upper bound: a call was interrupted)" : "Bytes against budget",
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

// `report` is null unless the job is done.
export function renderJob(job, report, nowUnixMs) {
  return [
    renderSummary(job),
    job.blocking_nodes.length > 0 && renderBlockingNodes(job),
    job.steps.length > 0 && renderSteps(job, nowUnixMs),
    job.budget.total > 0 && renderBytes(job),
    report && (report.accuracy.attempt_count ?? report.accuracy.probe_count) > 0 && renderAccuracy(report),
    report && renderVersions(report),
    report?.cluster_sizes.length > 0 && renderClusterSizes(report.cluster_sizes),
  ].filter(Boolean);
}
