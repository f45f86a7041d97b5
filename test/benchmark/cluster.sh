# shellcheck shell=bash
# Functions that start, load and drive a temporary cluster. The other scripts source this file. It needs Linux and jq.
#
# SETUP             Nodes  Server cores
# one-node          1      16
# three-nodes       3      6
# nine-nodes        9      9
# three-regions     9      18
# five-regions      15     15
#
# The suffix -zones, as in nine-nodes-zones, adds TLS and a round trip of 1 ms between the zones of each region.
# The nodes share the first SERVER_CORE_COUNT of the cores on which the script may run, and the driver gets the others.
# DRIVER is the binary that generates the load, by default the server's. SIM_FLAGS go to `sim start`.

: "${DESIGN:=standard}" "${PRODUCT_COUNT:=400000}" "${SIM_FLAGS:=}"

directory=$(mktemp -d)
cluster=$directory/cluster.json
trap 'rm -rf "$directory"' EXIT

# assign_cores DEFAULT_COUNT sets server_cores and driver_cores. By default the driver keeps at least a quarter.
assign_cores() {
  local cores range
  mapfile -t cores < <(
    for range in $(awk '$1 == "Cpus_allowed_list:" { gsub(",", " ", $2); print $2 }' /proc/self/status); do
      seq "${range%-*}" "${range#*-}"
    done
  )
  local max_count=$((${#cores[@]} * 3 / 4))
  : "${SERVER_CORE_COUNT:=$(($1 < max_count ? $1 : max_count))}"
  if ((SERVER_CORE_COUNT < 1 || SERVER_CORE_COUNT >= ${#cores[@]})); then
    echo "SERVER_CORE_COUNT $SERVER_CORE_COUNT must be from 1 to $((${#cores[@]} - 1))" >&2
    exit 2
  fi
  local IFS=,
  server_cores="${cores[*]:0:SERVER_CORE_COUNT}" driver_cores="${cores[*]:SERVER_CORE_COUNT}"
}

# write_topology REGION_COUNT ZONE_ROUND_TRIP_MS writes the first regions of the default topology.
write_topology() {
  jq -n --argjson count "$1" --argjson zone_ms "$2" '
    ["us-east", "us-west", "eu-west", "sa-east", "ap-northeast"][:$count] as $regions
    | [[80, 90, 120, 160], [140, 180, 110], [190, 220], [240], []] as $round_trips
    | reduce range($count) as $from ({regions: $regions};
        reduce range($from; $count) as $to (.;
          .rtt_ms[$regions[$from]][$regions[$to]] = ([$zone_ms] + $round_trips[$from])[$to - $from]))
    ' >"$directory/topology.json"
}

# start_cluster SERVER_BINARY SETUP also loads the shop. The cluster is removed when the script exits.
start_cluster() {
  server=$1
  local region_count=1 nodes_per_region=3 zone_round_trip_ms=0 flags
  read -ra flags <<<"$SIM_FLAGS"
  case ${2%-zones} in
    one-node) nodes_per_region=1 && assign_cores 16 ;;
    three-nodes) assign_cores 6 ;;
    nine-nodes) nodes_per_region=9 && assign_cores 9 ;;
    three-regions) region_count=3 && assign_cores 18 ;;
    five-regions) region_count=5 && assign_cores 15 ;;
    *) echo "unknown SETUP '$2'; ${BASH_SOURCE[0]} lists them" >&2 && exit 2 ;;
  esac
  if [[ $2 == *-zones ]]; then
    zone_round_trip_ms=1 flags+=(--tls)
  fi
  write_topology $region_count $zone_round_trip_ms
  # As in `workload benchmark`, a node may use twice its share of the cores, since a leader does most of the work.
  local node_count=$((region_count * nodes_per_region))
  local processor_count=$(((2 * SERVER_CORE_COUNT + node_count - 1) / node_count))
  processor_count=$((node_count == 1 ? SERVER_CORE_COUNT : processor_count < 2 ? 2 : processor_count))
  trap '"$server" sim stop --dir "$directory" >&2 || true; rm -rf "$directory"' EXIT
  taskset -c "$server_cores" "$server" sim start --dir "$directory" --topology "$directory/topology.json" \
    --nodes-per-region $nodes_per_region --processors-per-node $processor_count "${flags[@]}" >&2
  run_workload init shop --design "$DESIGN" --products "$PRODUCT_COUNT" >&2
}

run_workload() {
  taskset -c "$driver_cores" "${DRIVER:-$server}" workload "$@" --cluster "$cluster"
}

# run_shop [FLAG of `run shop`]... prints each operation's worst region, and fails after a wrong answer.
run_shop() {
  local status=0
  run_workload run shop --json "$@" >"$directory/report.json" || status=$?
  jq -r --argjson core_count "$SERVER_CORE_COUNT" '
    def round_to($scale): if . == null then "inf" else . * $scale | round / $scale end;
    def get_slow_percentage: 100 * (.slow_count + .failure_count) / .count;
    ( [.operations[] | select(.p99_objective_ms) | .operation |= sub("^stock in .*"; "fresh stock")]
      | group_by(.operation)[] | max_by([get_slow_percentage, .p99_ms])
      | "\(.operation) (\(.region)): p50 \(.p50_ms | round_to(10)) p99 \(.p99_ms | round_to(10)) ms,"
        + " \(get_slow_percentage | round_to(100))% slow"),
    (.violations[]? | "VIOLATION \(tojson)"),
    "objective \(if .objective_met then "met" else "MISSED" end) for \(.duration_seconds | round) s"
      + " on \($core_count) cores: \(.checkouts_per_second | round) of \(.offered_checkouts_per_second | round)/s,"
      + " \(.retry_count) retries, start delay p99 \(.driver_start_delay_p99_ms | round_to(10)) ms,"
      + " cpu \(.server_cpu_ms_per_checkout | round_to(100)) ms"' "$directory/report.json"
  return $status
}
