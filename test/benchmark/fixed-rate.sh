#!/usr/bin/env bash
# Prints the server CPU per checkout and each operation's latencies, at a fixed rate on a new cluster.
#
# Usage: fixed-rate.sh SERVER_BINARY SETUP RATE[,RATE]... [FLAG of `run shop`]...
# cluster.sh describes SETUP and further variables. PROFILE_DIRECTORY receives each node's CPU profile and metrics of the
# last rate, which needs curl. The node that PAUSED_NODE_QUERY returns is paused during the middle third, which needs psql.
set -euo pipefail
: "${PRODUCT_COUNT:=50000}" "${WARMUP_SECONDS:=10}" "${DURATION_SECONDS:=20}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

pause_node() {
  local node
  node=$(psql "$(jq -r '.nodes[0].sql_url' "$cluster")" -Atc "$PAUSED_NODE_QUERY")
  sleep $((WARMUP_SECONDS + DURATION_SECONDS / 3))
  "$server" sim fault --dir "$directory" pause "$node"
  sleep $((DURATION_SECONDS / 3))
  "$server" sim fault --dir "$directory" resume "$node"
}

# profile_node ID STATUS_URL
profile_node() {
  local flags=(--silent --show-error --fail --noproxy '*' --create-dirs)
  if [[ $2 == https:* ]]; then
    flags+=(--cacert "$directory/certs/ca.crt")
  fi
  sleep $((WARMUP_SECONDS + DURATION_SECONDS / 4))
  curl "${flags[@]}" "$2/debug/pprof/profile?seconds=$((DURATION_SECONDS * 3 / 4))" -o "$PROFILE_DIRECTORY/node$1.pprof" \
    "$2/metrics" -o "$PROFILE_DIRECTORY/node$1.metrics"
}

start_cluster "$1" "$2"
rates=${3//,/ }
shift 3
for rate in $rates; do
  if [[ ${PAUSED_NODE_QUERY:-} ]]; then
    pause_node >&2 &
  fi
  if [[ ${PROFILE_DIRECTORY:-} ]]; then
    while read -r id url; do
      profile_node "$id" "$url" &
    done < <(jq -r '.nodes[] | "\(.id) \(.status_url)"' "$cluster")
  fi
  run_shop --rate "$rate" --warmup "${WARMUP_SECONDS}s" --duration "${DURATION_SECONDS}s" "$@"
  wait
  WARMUP_SECONDS=2
done
