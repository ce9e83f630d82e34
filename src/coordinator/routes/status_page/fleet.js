// Turns the API's node and dataset documents into DOM nodes.
import { createCard, createElement, createFigures, createScrollingTable, formatCount, formatTime } from "./elements.js";

const EXPIRY_WARNING_MS = 30 * 86400e3;

const formatOptionalTime = (unixMs) => (unixMs ? formatTime(unixMs) : "never");

function describeProblem(node, nowUnixMs) {
  if (!node.is_up) return node.error;
  if (node.certificate_expiry_unix_ms < nowUnixMs + EXPIRY_WARNING_MS) return "Its certificate expires within 30 days.";
  return node.has_other_configuration ? "Its configuration lists other nodes than the leader's." : "";
}

export function renderFleetBadge(nodes) {
  const downCount = nodes.filter((node) => !node.is_up).length;
  const text = downCount > 0 ? `${downCount} down` : `${nodes.length} up`;
  return createElement("span", { className: `badge ${downCount > 0 ? "failed" : "done"}` }, text);
}

function renderNodes(nodes, nowUnixMs) {
  const getRank = (node) => node.is_up + !describeProblem(node, nowUnixMs);
  const rows = nodes.toSorted((left, right) => getRank(left) - getRank(right)).map((node) => [
    node.name,
    node.role,
    createElement("span", { className: `badge ${node.is_up ? "done" : "failed"}` }, node.is_up ? "up" : "down"),
    describeProblem(node, nowUnixMs),
    formatOptionalTime(node.last_success_unix_ms),
  ]);
  const expiryTimes = nodes.map((node) => node.certificate_expiry_unix_ms).filter(Boolean);
  return createCard(
    "nodes",
    "Nodes",
    createFigures({
      Up: `${nodes.filter((node) => node.is_up).length} of ${nodes.length}`,
      "First certificate expiry": formatTime(Math.min(...expiryTimes)),
    }),
    createScrollingTable(["Node", "Role", "State", "Problem", "Last answer"], rows),
  );
}

function renderDataset({ name, sites }, index) {
  const rows = sites.toSorted((left, right) => left.commit_unix_ms - right.commit_unix_ms).map((site) => [
    site.site,
    String(site.partition_count),
    site.partitions.at(-1)?.name,
    formatCount(site.row_count),
    formatOptionalTime(site.commit_unix_ms),
  ]);
  const headings = ["Site", "Partitions", "Last partition", "Rows", "Last ingest (oldest first)"];
  return createCard(`dataset-${index}`, `Dataset ${name}`, createScrollingTable(headings, rows));
}

export const renderFleet = (nodes, datasets, nowUnixMs) => [renderNodes(nodes, nowUnixMs), ...datasets.map(renderDataset)];
