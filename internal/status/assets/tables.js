// The tables of problems, regions, nodes, jobs and hot rows.

import { getElement, renderTable } from "./dom.js";
import { formatBytes, formatCount, formatFraction, formatMilliseconds, formatRate, formatSeconds } from "./format.js";
import { computeRate, listIntervals } from "./rates.js";

/** @import {Column} from "./dom.js" */
/** @import {Formatter} from "./format.js" */
/** @import {Activity, ClusterNode, Region, Snapshot} from "./snapshot.js" */

/** A round trip or a lag above this is highlighted. */
const DELAY_WARNING_MS = 1000;
/** A clock offset above this fraction of the bound is highlighted. */
const OFFSET_WARNING_FRACTION = 0.8;

/**
 * @param {string[]} names
 * @param {"roundTripsMs" | "closedLagsMs"} field
 * @returns {Column<Region>[]}
 */
function listDelayColumns(names, field) {
  /** @type {Column<Region>[]} */
  const columns = names.map((title) => ({
    title,
    className: "numeric",
    getText: (region) => formatMilliseconds(region[field][title]),
    isWarning: (region) => region[field][title] > DELAY_WARNING_MS,
  }));
  return [{ title: "Region", getText: (region) => region.name }, ...columns];
}

/** @param {Snapshot} snapshot */
export function renderRegions({ regions }) {
  const names = regions.map((region) => region.name);
  renderTable("#round-trips", regions, listDelayColumns(names, "roundTripsMs"));
  renderTable("#lags", regions, listDelayColumns(["global", ...names], "closedLagsMs"));
  renderTable("#exports", regions, [
    { title: "Region", getText: (region) => region.name },
    { title: "Export", getText: (region) => region.export.setting },
    {
      title: "Tolerated losses",
      className: "numeric",
      getText: (region) => `${region.export.enforcedLosses} of ${region.export.toleratedLosses}`,
      isWarning: (region) => region.export.enforcedLosses < region.export.toleratedLosses,
    },
    { title: "Groups being copied", className: "numeric", getText: (region) => formatCount(region.export.unexportedGroupCount) },
    {
      title: "Export lag",
      className: "numeric",
      getText: (region) => formatMilliseconds(region.export.lagMs),
      isWarning: (region) => (region.export.lagMs ?? 0) > DELAY_WARNING_MS,
    },
    {
      title: "Tables that would be lost",
      className: "message",
      getText: (region) => region.excludedTables?.join(", ") ?? "unknown",
      isWarning: (region) => region.export.setting === "all" && region.excludedTables?.length !== 0,
    },
  ]);
}

/** @param {Snapshot} snapshot */
export function renderProblems({ problems }) {
  getElement("#problem-section").toggleAttribute("hidden", problems.length === 0);
  renderTable("#problems", problems, [
    { title: "Kind", getText: (problem) => problem.kind, isWarning: () => true },
    { title: "Description", className: "message", getText: (problem) => problem.message },
  ]);
}

/** @param {ClusterNode} node */
function describeState({ activity, state, isReady }) {
  if (!activity) {
    return "unreachable";
  }
  return state === "active" && !isReady ? "not ready" : state;
}

/**
 * @param {string} title
 * @param {Formatter} format
 * @param {(activity: Activity) => number | null} getValue
 * @returns {Column<ClusterNode>}
 */
function createGaugeColumn(title, format, getValue) {
  return { title, className: "numeric", getText: ({ activity }) => format(activity && getValue(activity)) };
}

/**
 * @param {Snapshot} snapshot
 * @param {Snapshot} earlier the start of the interval of the rates
 */
export function renderNodes({ nodes, servingNode, maxClockOffsetMs }, earlier) {
  /** @type {(title: string, format: Formatter, getCounter: (activity: Activity) => number) => Column<ClusterNode>} */
  const createRateColumn = (title, format, getCounter) =>
    ({ title, className: "numeric", getText: (node) => format(computeRate(listIntervals(earlier, [node]), getCounter)) });
  getElement("#clock-bound").textContent =
    `Clock offsets are relative to node ${servingNode}. No two clocks may differ by over ${formatMilliseconds(maxClockOffsetMs)}.`;
  renderTable("#nodes", nodes, [
    { title: "Node", getText: (node) => String(node.id) },
    { title: "Region", getText: (node) => node.region },
    { title: "Zone", getText: (node) => node.zone },
    { title: "Address", getText: (node) => node.address },
    {
      title: "State",
      getText: describeState,
      isWarning: (node) => describeState(node) !== "active",
    },
    {
      ...createGaugeColumn("Clock offset", formatMilliseconds, (activity) => activity.clockOffsetMs),
      isWarning: (node) => Math.abs(node.activity?.clockOffsetMs ?? 0) > OFFSET_WARNING_FRACTION * maxClockOffsetMs,
    },
    createRateColumn("CPU", formatFraction, (activity) => activity.busySeconds),
    createGaugeColumn("Connections", formatCount, (activity) => activity.sql.connectionCount),
    createRateColumn("Commits", formatRate, (activity) => activity.sql.commitCount),
    createRateColumn("Rollbacks", formatRate, (activity) => activity.sql.rollbackCount),
    createGaugeColumn("Replicas", formatCount, (activity) => activity.replicaCount),
    createGaugeColumn("Leaders", formatCount, (activity) => activity.leaderCount),
    createGaugeColumn("On disk", formatBytes, (activity) => activity.diskBytes),
    createGaugeColumn("Uptime", formatSeconds, (activity) => activity.uptimeSeconds),
  ]);
}

/** @param {Snapshot} snapshot */
export function renderJobs({ jobs, omittedJobCount }) {
  getElement("#job-section").toggleAttribute("hidden", jobs?.length === 0);
  const omission = omittedJobCount > 0 ? `${omittedJobCount} more are not shown.` : "";
  getElement("#job-note").textContent = jobs ? omission : "Unknown, because this node cannot read them.";
  renderTable("#jobs", jobs ?? [], [
    { title: "Job", getText: (job) => job.id },
    { title: "Kind", getText: (job) => job.kind },
    { title: "State", getText: (job) => job.state, isWarning: (job) => ["paused", "failed"].includes(job.state) },
    { title: "Progress", className: "numeric", getText: (job) => formatFraction(job.fraction) },
    { title: "Rows", className: "numeric", getText: (job) => formatCount(job.rowCount) },
    { title: "Rate", className: "numeric", getText: (job) => formatRate(job.rowsPerSecond) },
    { title: "Description", className: "message", getText: (job) => job.description },
    { title: "Last error", className: "message", getText: (job) => job.lastError },
  ]);
}

/** @param {Snapshot} snapshot */
export function renderHotRows({ hotRows }) {
  let note = "Estimated from a sample of the last 30 s of requests, in the tables that you may read.";
  if (!hotRows) {
    note = "Unknown, because this node cannot read the schema.";
  } else if (hotRows.length === 0) {
    note = "None in the tables that you may read.";
  }
  getElement("#hot-rows-note").textContent = note;
  renderTable("#hot-rows", hotRows ?? [], [
    { title: "Table", getText: (row) => (row.index ? `${row.table} (index ${row.index})` : row.table) },
    { title: "Home", getText: (row) => row.home },
    { title: "Key", className: "key", getText: (row) => row.key },
    { title: "Requests", className: "numeric", getText: (row) => formatRate(row.requestsPerSecond) },
    { title: "Local writes", className: "numeric", getText: (row) => formatRate(row.localWritesPerSecond) },
    { title: "Global writes", className: "numeric", getText: (row) => formatRate(row.globalWritesPerSecond) },
    { title: "Lock wait", className: "numeric", getText: (row) => formatMilliseconds(row.lockWaitMs) },
  ]);
}
