#!/usr/bin/env bash
# Prints the server CPU per checkout and the checkouts' latencies, at a fixed rate on a new five-region cluster.
#
# Usage: checkout-cost.sh BINARY RATE [FLAG of `run shop`]...
# SIM_FLAGS go to `sim start`. The node that PAUSED_NODE_QUERY returns is paused during the middle third of the run.
# It needs jq, and psql for PAUSED_NODE_QUERY.
set -euo pipefail

binary=$1 rate=$2
shift 2
: "${SIM_FLAGS:=}" "${PAUSED_NODE_QUERY:=}" "${PRODUCT_COUNT:=50000}" "${DURATION_SECONDS:=60}"

directory=$(mktemp -d)
cluster=$directory/cluster.json
trap '"$binary" sim stop --dir "$directory" >&2; rm -rf "$directory"' EXIT

pause_node() {
  sleep $((5 + DURATION_SECONDS / 3))
  "$binary" sim fault --dir "$directory" pause "$1"
  sleep $((DURATION_SECONDS / 3))
  "$binary" sim fault --dir "$directory" resume "$1"
}

read -ra sim_flags <<<"$SIM_FLAGS"
"$binary" sim start --dir "$directory" "${sim_flags[@]}" >&2
"$binary" workload init shop --cluster "$cluster" --products "$PRODUCT_COUNT" >&2
if [ -n "$PAUSED_NODE_QUERY" ]; then
  node=$(psql "$(jq -r '.nodes[0].sql_url' "$cluster")" -Atc "$PAUSED_NODE_QUERY")
  pause_node "$node" >&2 &
fi
"$binary" workload run shop --cluster "$cluster" --rate "$rate" --warmup 5s --duration "${DURATION_SECONDS}s" \
  --json "$@" >"$directory/report.json"
wait
jq -r '
  def list_p99(name): [.operations[] | select(.operation == name) | .p99_ms | if . then round else "inf" end] | join(" ");
  "cpu \(.server_cpu_ms_per_checkout * 100 | round / 100) ms at \(.checkouts_per_second | round)/s;"
  + " p99 by region: local \(list_p99("local checkout")), cross-region \(list_p99("cross-region checkout"))"
  ' "$directory/report.json"
