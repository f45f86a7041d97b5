#!/usr/bin/env bash
# Finds, in about five minutes, the highest checkout rate that meets the latency objective for 60 s on a new cluster.
#
# Usage: sustained-rate.sh SERVER_BINARY SETUP FIRST_RATE [FLAG of `run shop`]...
# cluster.sh describes SETUP and further variables. A FIRST_RATE near the result saves trials.
set -euo pipefail
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

start_cluster "$1" "$2"
rate=$3
shift 3

# A new cluster misses the objective in its first seconds under load.
run_workload run shop --rate "$rate" --duration "${WARMUP_SECONDS:-20}s" --warmup 0s "$@" >&2
run_shop --search --rate "$rate" --duration "${DURATION_SECONDS:-60}s" --warmup 2s "$@"
run_workload check shop >&2
jq -r '"sustained rate \(if .objective_met then .offered_checkouts_per_second | round else 0 end)"' \
  "$directory/report.json"
