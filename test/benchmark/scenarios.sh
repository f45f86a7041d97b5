#!/usr/bin/env bash
# Runs scenarios in turn on a new cluster, and prints one line for each: its verdict, the measured value of each
# criterion (with ! if it was missed), and the operation that exceeded its p99 objective most often.
#
# Usage: scenarios.sh SERVER_BINARY SETUP HIGHEST_RATE NAME[:SECONDS[:ATTEMPT_RATE]]...
# cluster.sh describes SETUP and further variables. The exit status is 1 after a wrong answer, an error or a node's crash.
# A scenario that has not ended TIMEOUT_SECONDS after its duration is such an error.
set -euo pipefail
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

start_cluster "$1" "$2"
rate=$3
shift 3

# A new cluster misses the objective in its first seconds under load.
run_workload run shop --rate $((rate / 2)) --duration "${WARMUP_SECONDS:-8}s" --warmup 0s >&2
status=0
for argument; do
  IFS=: read -r name seconds attempt_rate <<<"$argument"
  : "${seconds:=12}"
  timeout --kill-after 10 $((seconds + ${TIMEOUT_SECONDS:-120})) taskset -c "$driver_cores" "${DRIVER:-$server}" workload scenario "$name" \
    --cluster "$cluster" --json --rate "$rate" --warmup 2s --duration "${seconds}s" --attempt-rate "${attempt_rate:-0}" \
    >"$directory/report.json" 2>"$directory/progress.txt" ||
    { echo "$name FAILED with status $?: $(tail -2 "$directory/progress.txt")" && status=1; }
  cat "$directory/progress.txt" >&2
  echo "$name ended at $SECONDS s" >&2
  # A node that the scenario has restarted inherits the driver's cores.
  for pid in $(jq '.nodes[].pid' "$cluster"); do
    taskset -apc "$server_cores" "$pid" >/dev/null || true
  done
  jq -r --arg name "$argument" '
    def get_slow_percentage: 100 * (.slow_count + .failure_count) / .count;
    (.violations[]? | "VIOLATION \(tojson)"),
    "\($name) \(if all(.criteria[]; .met) then "met" else "MISSED" end): "
      + ([.criteria[] | (if .met then "" else "!" end) + .measured] | join("; "))
      + ([.operations[] | select(.p99_objective_ms and get_slow_percentage > 1)] | max_by(get_slow_percentage)
        | if . then " | \(.operation) in \(.region): p99 \(.p99_ms // "inf"), \(get_slow_percentage | round)% slow" else "" end)
    ' "$directory/report.json"
done
if grep -rE --include '*.log' --binary-files without-match --max-count 1 -A 5 -h '^(panic|fatal error):' "$directory"; then
  status=1
fi
exit $status
