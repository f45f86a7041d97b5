// The types of snapshot.go, and the request that returns them.

/**
 * @typedef {object} Snapshot
 * @property {number} servingNode
 * @property {number} maxClockOffsetMs
 * @property {Region[]} regions
 * @property {ClusterNode[]} nodes
 * @property {{kind: string, message: string}[]} problems causes first
 * @property {HotRow[] | null} hotRows
 * @property {Job[] | null} jobs
 * @property {number} omittedJobCount
 *
 * @typedef {{name: string, roundTripsMs: Record<string, number>, closedLagsMs: Record<string, number>,
 *   export: RegionExport, excludedTables: string[] | null}} Region
 * @typedef {{setting: string, toleratedLosses: number, enforcedLosses: number, unexportedGroupCount: number,
 *   lagMs: number | null}} RegionExport
 * @typedef {{id: number, region: string, zone: string, address: string, state: string, isReady: boolean,
 *   activity: Activity | null}} ClusterNode
 * @typedef {{table: string, index: string, home: string, key: string, requestsPerSecond: number,
 *   localWritesPerSecond: number, globalWritesPerSecond: number, lockWaitMs: number}} HotRow
 * @typedef {{id: string, kind: string, state: string, description: string, fraction: number | null, rowCount: number,
 *   rowsPerSecond: number, lastError: string}} Job
 *
 * @typedef {object} Activity
 * @property {string} version
 * @property {number} uptimeSeconds
 * @property {number} busySeconds
 * @property {number | null} clockOffsetMs
 * @property {number} replicaCount
 * @property {number} leaderCount
 * @property {number} diskBytes
 * @property {Totals} sql
 *
 * @typedef {object} Totals
 * @property {number} connectionCount
 * @property {number} commitCount
 * @property {number} rollbackCount
 * @property {number} statementCount
 * @property {Bucket[]} durations
 *
 * @typedef {{maxSeconds: number, cumulativeCount: number}} Bucket
 */

const REQUEST_TIMEOUT_MS = 15_000;

/** @returns {Promise<Snapshot>} */
export async function fetchSnapshot() {
  // A relative URL would inherit the credentials of the page's URL, which fetch rejects.
  const url = new URL("status.json", location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}
