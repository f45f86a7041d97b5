#!/usr/bin/env bash
# Measures, in about three minutes, the checkout rate that meets the latency objective for 60 s on a new cluster.
# Unlike `workload benchmark` it runs no short trials, so FIRST_RATE must be near the result, preferably above it.
#
# Usage: sustained-rate.sh SERVER_BINARY REGION_COUNT SERVER_CORES DRIVER_CORES FIRST_RATE [FLAG of `run shop`]...
# REGION_COUNT is 1 or 5, and the cores are lists for taskset. It needs Linux, curl and jq.
set -euo pipefail

server=$1 region_count=$2 server_cores=$3 driver_cores=$4 rate=$5
shift 5
: "${DRIVER:=$server}" "${DESIGN:=standard}" "${PRODUCT_COUNT:=400000}" "${DURATION:=60s}"
# The first limits the start of a trial above a rate that held, and the second that of any trial.
: "${RAISE_TIMEOUT_SECONDS:=115}" "${SEARCH_TIMEOUT_SECONDS:=600}"

directory=$(mktemp -d)
cluster=$directory/cluster/cluster.json
trap '"$server" sim stop --dir "$directory/cluster" >&2; rm -rf "$directory"' EXIT

run_workload() {
  taskset -c "$driver_cores" "$DRIVER" workload "$@" --cluster "$cluster"
}

start_cluster() {
  # As in `workload benchmark`, each node may use two thirds of its region's share of the cores.
  local region_core_count=$(($(taskset -c "$server_cores" nproc) / region_count))
  local flags=(--dir "$directory/cluster" --processors-per-node $(((2 * region_core_count + 2) / 3)))
  if ((region_count == 1)); then
    echo '{"primary_region": "us-east", "regions": ["us-east"]}' >"$directory/topology.json"
    flags+=(--topology "$directory/topology.json")
  fi
  taskset -c "$server_cores" "$server" sim start "${flags[@]}"
  run_workload init shop --design "$DESIGN" --products "$PRODUCT_COUNT"
}

get_allocated_bytes() {
  jq -r '.nodes[].http_url + "/metrics"' "$cluster" | xargs curl --silent --noproxy '*' |
    awk '$1 == "go_memstats_alloc_bytes_total" { sum += $2 } END { printf "%.0f", sum }'
}

# print_trial ALLOCATED_BYTES WARMUP_SECONDS prints the last report, with the worst region's p99s in ms.
print_trial() {
  jq -r --argjson bytes "$1" --argjson warmup "$2" '
    def format_ms: if . == null or isinfinite then "inf" else . * 10 | round / 10 end;
    def get_p99(filter): [.operations[] | select(filter) | .p99_ms // infinite] | max | format_ms;
    [.operations[] | select(.objective_met | not)] as $misses
    | .offered_checkouts_per_second as $rate
    | if .objective_met then
        "\($rate) met: write \(get_p99(.p99_objective_ms == 25)) read \(get_p99(.p99_objective_ms == 5))"
        + " cpu \(.server_cpu_ms_per_checkout * 100 | round / 100)"
        + " KB \($bytes / 1000 / $rate / (.duration_seconds + $warmup) | round)"
      else
        "\($rate) missed \($misses | length) at \(.duration_seconds | round)s:"
        + " \($misses[0].operation) \($misses[0].p99_ms | format_ms)"
      end + " delay \(.driver_start_delay_p99_ms | format_ms)"' "$directory/report.json"
}

start_cluster >&2
# A new cluster misses the objective in its first seconds under load.
run_workload run shop --rate $((rate * 2 / 3)) --duration 20s --warmup 2s "$@" >&2
best_rate=0 has_missed=false warmup_seconds=2
while ((SECONDS < SEARCH_TIMEOUT_SECONDS)); do
  initial_bytes=$(get_allocated_bytes)
  if ! run_workload run shop --rate "$rate" --duration "$DURATION" --warmup "${warmup_seconds}s" \
    --stop-at-miss --json "$@" >"$directory/report.json"; then
    echo "$rate failed, with the violations $(jq -c .violations "$directory/report.json")"
    exit 1
  fi
  print_trial $(($(get_allocated_bytes) - initial_bytes)) "$warmup_seconds"
  if jq -e .objective_met "$directory/report.json" >/dev/null; then
    best_rate=$rate
    if $has_missed || ((SECONDS >= RAISE_TIMEOUT_SECONDS)); then
      break
    fi
    rate=$((rate * 107 / 100))
  elif ((best_rate > 0)); then
    break
  else
    has_missed=true
    # An early miss is far above the limit.
    rate=$(jq ".offered_checkouts_per_second / (if .duration_seconds < 8 then 1.14 else 1.07 end) | round" \
      "$directory/report.json")
  fi
done
echo "sustained rate $best_rate, last rate $rate"
