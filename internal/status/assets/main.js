// Polls the node, keeps the snapshots that the charts need, and renders the page.

import { CHART_SECONDS, renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatMilliseconds, formatRate } from "./format.js";
import { computeRate, estimateLatency, listIntervals } from "./rates.js";
import { fetchSnapshot } from "./snapshot.js";
import { renderHotRows, renderJobs, renderNodes, renderProblems, renderRegions } from "./tables.js";

/** @import {Formatter} from "./format.js" */
/** @import {Interval} from "./rates.js" */
/** @import {Snapshot} from "./snapshot.js" */

/**
 * @typedef {object} Sample
 * @property {number} seconds the time of snapshot on a monotonic clock
 * @property {Snapshot} snapshot
 * @property {Snapshot} earlier a snapshot about WINDOW_SECONDS older
 */

const POLL_INTERVAL_MS = 1000;
/** The page counts as outdated once a request has taken this long, although the request continues. */
const OUTDATED_AFTER_MS = 3000;
const WINDOW_SECONDS = 5;

/** @type {{selector: string, format: Formatter, measure: (intervals: Interval[]) => number | null}[]} */
const CHARTS = [
  { selector: "#throughput", format: formatRate, measure: (intervals) => computeRate(intervals, ({ sql }) => sql.commitCount) },
  { selector: "#median", format: formatMilliseconds, measure: (intervals) => estimateLatency(intervals, 0.5) },
  { selector: "#tail", format: formatMilliseconds, measure: (intervals) => estimateLatency(intervals, 0.99) },
];

/**
 * @param {Sample[]} samples
 * @param {Snapshot} snapshot
 * @returns {Sample[]}
 */
function appendSample(samples, snapshot) {
  const seconds = performance.now() / 1000;
  const kept = samples.filter((sample) => seconds - sample.seconds <= CHART_SECONDS);
  const start = kept.findLast((sample) => seconds - sample.seconds >= WINDOW_SECONDS) ?? kept.at(0);
  return [...kept, { seconds, snapshot, earlier: start?.snapshot ?? snapshot }];
}

/**
 * @param {Sample[]} samples
 * @param {Sample} latest
 */
function renderCharts(samples, latest) {
  for (const { selector, format, measure } of CHARTS) {
    const series = latest.snapshot.regions.map(({ name }) => ({
      name,
      points: samples.map(({ seconds, snapshot, earlier }) => ({
        ageSeconds: latest.seconds - seconds,
        value: measure(listIntervals(earlier, snapshot.nodes.filter((node) => node.region === name))),
      })),
    }));
    renderChart(selector, series, format);
    getElement(`${selector}-total`).textContent = format(measure(listIntervals(latest.earlier, latest.snapshot.nodes)));
  }
}

/**
 * @param {string} text
 * @param {boolean} isHealthy
 */
function renderHealth(text, isHealthy) {
  const element = getElement("#health");
  // A screen reader announces every assignment.
  if (element.textContent !== text) {
    element.textContent = text;
  }
  element.className = isHealthy ? "healthy" : "warning";
}

/** @param {Snapshot} snapshot */
function renderHeader({ nodes, problems, servingNode }) {
  const versions = nodes.flatMap((node) => node.activity?.version ?? []);
  const readyCount = nodes.filter((node) => node.isReady).length;
  const parts = [`${readyCount} of ${nodes.length} nodes ready`];
  if (problems.length > 0) {
    parts.push(problems[0].message);
  }
  if (problems.length > 1) {
    parts.push(`${problems.length - 1} more below`);
  }
  renderHealth(parts.join(" · "), problems.length === 0 && readyCount === nodes.length);
  getElement("#source").textContent =
    `${[...new Set(versions)].join(", ")} · seen from node ${servingNode} at ${new Date().toLocaleTimeString()}`;
}

/** @param {Sample[]} samples not empty */
function renderPage(samples) {
  const latest = samples[samples.length - 1];
  renderHeader(latest.snapshot);
  renderProblems(latest.snapshot);
  renderCharts(samples, latest);
  renderRegions(latest.snapshot);
  renderNodes(latest.snapshot, latest.earlier);
  renderJobs(latest.snapshot);
  renderHotRows(latest.snapshot);
}

/** @param {unknown} reason */
function renderOutdated(reason) {
  renderHealth(`Not updating, and retrying: ${reason instanceof Error ? reason.message : reason}`, false);
  getElement("main").classList.add("outdated");
}

/** @param {Sample[]} samples */
async function pollNode(samples) {
  const outdatedTimer = setTimeout(renderOutdated, OUTDATED_AFTER_MS, `no answer from ${location.host}`);
  try {
    samples = appendSample(samples, await fetchSnapshot());
    renderPage(samples);
    getElement("main").classList.remove("outdated");
  } catch (error) {
    renderOutdated(error);
  }
  clearTimeout(outdatedTimer);
  setTimeout(pollNode, POLL_INTERVAL_MS, samples);
}

pollNode([]);
