#!/usr/bin/env bash
# Overloads us-east of a new three-region cluster with the shop, a sale by full checkouts and a queue, while a light mix
# runs in all regions. For each load it finds the capacity, which is the best two seconds of a rising rate. Each case then
# offers half of that for 2 s, a multiple for 6 s, and half again for 7 s, and prints one line. A ! marks a miss.
#
# goodput     Completions from the overload's second second to its end, as a share of the capacity (goal 80%)
# refused     The operations that got 53000, and the p99 from the scheduled start of all refused ones (goal 500 ms)
# not sent    Arrivals that found no connection within 100 ms
# other       All other errors
# elsewhere   The share of the other regions' own operations that failed or missed their objective in the overload (goal 1%)
# other rows  The share of the mix's operations in us-east and its other regions' checkouts that failed, unless they are the load
# normal      The seconds after the overload from which nothing of the load fails, and its p99 meets the objective or
#             stays within twice that before (goal 5)
#
# Usage: overload.sh SERVER_BINARY [LOAD[:CAPACITY]]...
# CASES lists the multiples; 4-kill also kills the leader of the load's rows 2 s into the overload. Each node of us-east has
# one core. In the sale they share one, with HOME_BUSY_LOOP_COUNT busy loops, so that the other regions can offer four times
# the capacity. That needs 32 cores in all. cluster.sh describes further variables. It needs psql.
set -euo pipefail
: "${PRODUCT_COUNT:=20000}" "${CASES:=2 4 4-kill}" "${HOME_BUSY_LOOP_COUNT:=0}" "${MIX_RATE:=75}" "${SIM_FLAGS:=--processors-per-node 2}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"
ulimit -n "$(ulimit -Hn)"

run_sql() {
  psql "$(jq -r '.nodes[-1].sql_url' "$cluster")" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"
}

# pin_nodes LOAD
pin_nodes() {
  local index=0 pid cores
  for pid in $(jq '.nodes[].pid' "$cluster"); do # The first three are in us-east.
    index=$((index + 1)) cores=$([[ $1 == sale ]] && echo 2- || echo 4-)
    ((index > 3)) || cores=$([[ $1 == sale ]] && echo 1 || echo $index)
    taskset -apc "$(cut -d, -f"$cores" <<<"$server_cores")" "$pid" >/dev/null
  done
}

# start_busy_loops gives each its own session, which has the CPU share of one node. They run while the file busy exists.
start_busy_loops() {
  touch "$directory/busy"
  for ((i = 0; i < HOME_BUSY_LOOP_COUNT; i++)); do
    setsid taskset -c "${server_cores%%,*}" sh -c "while [ -e '$directory/busy' ]; do :; done" &
  done
}

# run_load LOAD RATES [KILL_SECOND] writes report.json, and leaves the killed node's id in killed-node.
run_load() {
  local seconds=$(($(tr -cd , <<<"$2" | wc -c) + 1)) table=stock
  [[ $1 == queue ]] && table=queued_jobs
  run_workload run overload --load "$1" --rates "$2" --rate "$MIX_RATE" --warmup 1s --duration "${seconds}s" --pool-timeout 100ms \
    --json 2>&1 >"$directory/report.json" | while read -r line; do
    echo "$line" >&2
    if [[ $line == Offering* && -n ${3:-} ]]; then
      sleep $((1 + $3)) &
      run_sql "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = '$table' AND home_region = 'us-east' LIMIT 1" >"$directory/killed-node"
      wait $!
      "$server" sim fault --dir "$directory" kill "$(cat "$directory/killed-node")" >&2
    fi
  done
}

# shellcheck disable=SC2016
definitions='
  def is_load: if $load == "shop" then .region == "us-east" and (.operation | test("^(local|cross-region|sold-out) checkout$"))
    elif $load == "sale" then .operation == "flash sale confirmed" else .operation == "dequeue" end;
  def sum_completions($from; $to): [.operations[] | select(is_load) | (.completion_counts // [])[$from:$to][]] | add // 0;
  def get_percentage(get_count): [.[].timeline[2:8][]] | 100 * (map(get_count) | add // 0) / ([map(.count) | add, 1] | max) | . * 10 | round / 10;
  def mark($is_met): (if $is_met then "" else "!" end) + tostring;'

# measure_capacity LOAD raises the rate by a third each second, from below the capacity.
measure_capacity() {
  local -A first_rates=([shop]=400 [sale]=$((3600 / (3 + HOME_BUSY_LOOP_COUNT))) [queue]=1500)
  run_load "$1" "$(jq -nr --argjson rate "${first_rates[$1]}" '[range(9) | $rate * pow(4 / 3; [., 7] | min) | round] | join(",")')"
  jq --arg load "$1" "$definitions"'[range(8) as $second | sum_completions($second; $second + 2) / 2 | round] | debug | max' "$directory/report.json"
}

# run_case LOAD CAPACITY CASE
run_case() {
  local rates status=0
  rates=$(jq -nr --argjson capacity "$2" --argjson factor "${3%-kill}" \
    '[range(15) | $capacity * (if . >= 2 and . < 8 then $factor else 0.5 end) | round] | join(",")')
  run_load "$1" "$rates" "$([[ $3 == *-kill ]] && echo 4)" || status=$?
  jq -r --arg load "$1" --arg name "$1 ${3/-kill/} x $2/s${3//[0-9.]/}" --argjson capacity "$2" "$definitions"'
    def count_errors(is_selected): [.errors[]? | select(.kind | is_selected) | .count] | add // 0;
    def is_normal($second): (.timeline[$second] // {count: 0, failure_count: 0}) as $point
      | $point.failure_count == 0 and ($point.count < 20 or $point.p99_ms <= ([.p99_objective_ms, 2 * (.timeline[0].p99_ms // 0)] | max));
    (100 * sum_completions(3; 8) / 5 / $capacity | round) as $goodput
    | ([.failures[]? | select(.cause == "refused by the server").p99_ms | round] | max // 0) as $refusal_ms
    | ([.operations[] | select(.region != "us-east" and (.operation | test("^(local checkout|add to cart|view cart|order history|product page|category page)$")))]
      | get_percentage(.slow_count + .failure_count)) as $elsewhere
    | ([.operations[] | select(if .region == "us-east" then $load != "shop" and (is_load | not) else .operation == "cross-region checkout" end)]
      | get_percentage(.failure_count)) as $other_rows
    | ([.operations[] | select(is_load)] as $rows | [range(8; 14) as $second | select(all($rows[]; is_normal($second)) | not) | $second - 7] | max // 0) as $normal
    | (.violations[]? | "VIOLATION \(tojson)"),
      "\($name): goodput \($goodput | mark(. >= 80))%; refused \(count_errors(. == "53000")), p99 \($refusal_ms | mark(. <= 500)) ms;"
      + " not sent \(count_errors(. == "no idle connection"));"
      + " other [\([.errors[]? | select(.kind | test("^(53000|no idle|checkout abandoned)") | not) | "\(.kind | .[:7]) \(.count)"] | join(", "))];"
      + " elsewhere \($elsewhere | mark(. <= 1))%; other rows \($other_rows)%; normal \($normal | mark(. <= 5)) s"' "$directory/report.json"
  jq -c --arg load "$1" "$definitions"'{completions: [range(15) as $second | sum_completions($second; $second + 1)], start_delay_ms: (.driver_start_delay_p99_ms | round),
    median_ms: (first(.operations[] | select(is_load)).timeline | map(.p50_ms // -1 | round)), failure_ms: [.failures[]? | .p50_ms, .p99_ms | round]}' "$directory/report.json" >&2
  if [[ $3 == *-kill ]]; then
    "$server" sim fault --dir "$directory" restart "$(cat "$directory/killed-node")" >&2
    pin_nodes "$1"
  fi
  return $status
}

start_cluster "$1" three-regions
shift
run_sql "ALTER ROLE root PASSWORD NULL" # Spares the driver thousands of SCRAM computations.
(($# > 0)) || set -- shop sale queue
status=0
for argument; do
  IFS=: read -r load capacity <<<"$argument"
  pin_nodes "$load"
  if [[ $load == sale ]]; then start_busy_loops; else rm -f "$directory/busy"; fi
  : "${capacity:=$(measure_capacity "$load")}"
  for case in $CASES; do
    run_case "$load" "$capacity" "$case" || { status=1 && echo "$load $case FAILED"; }
  done
done
run_workload check shop >&2
exit $status
