#!/usr/bin/env bash
# Sells deep stock by full checkouts at each attempt rate on a new five-region cluster, beside a mix of 100 checkouts/s.
# Prints the confirmed rate, the worst region's latency, and the CPU time per confirmed checkout of the home region's
# busiest node and of all nodes. The CPU times include the mix and the checks.
#
# Usage: flash-sale.sh SERVER_BINARY ATTEMPT_RATE...
# cluster.sh describes further variables.
set -euo pipefail
: "${PRODUCT_COUNT:=20000}" "${DURATION_SECONDS:=12}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

list_cpu_ticks() {
  for pid in $(jq '.nodes[].pid' "$cluster"); do awk '{ print $14 + $15 }' "/proc/$pid/stat"; done
}

start_cluster "$1" five-regions
shift
for attempt_rate; do
  start_ticks=$(list_cpu_ticks)
  run_workload run flash-sale --full-checkouts --units 0 --attempt-rate "$attempt_rate" --rate 100 --warmup 1s \
    --duration "${DURATION_SECONDS}s" --json >"$directory/report.json"
  jq -r --arg rate "$attempt_rate" --argjson ticks_per_second "$(getconf CLK_TCK)" --slurpfile start <(echo "$start_ticks") \
    --slurpfile stop <(list_cpu_ticks) '
    [.operations[] | select(.operation == "flash sale confirmed")] as $rows
    | ($rows | map(.count - .failure_count) | add) as $confirmed_count
    | [[$start, $stop] | transpose[] | (.[1] - .[0]) * 1e6 / $ticks_per_second / $confirmed_count | round] as $microseconds
    | "\($rate)/s: \($confirmed_count / (.duration_seconds * 3 / 4) | round)/s confirmed,"
      + " \($rows | map(.failure_count) | add) failed, p99 \($rows | map(.p99_ms // infinite) | max | [., 1e4] | min | round) ms,"
      + " cpu \($microseconds[:3] | max) us at the home leader and \($microseconds | add) us in all,"
      + " start delay p99 \(.driver_start_delay_p99_ms) ms"' "$directory/report.json"
done
run_workload check shop >&2
