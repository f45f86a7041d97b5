#!/usr/bin/env bash
# Runs the shop beside work that `workload scenario` lacks. It prints the time that the work took, the number of failed
# operations, and how many operations met their objective. It needs psql.
#
# Usage: background-work.sh SERVER_BINARY SETUP RATE expiry ROW_COUNT     that many rows expire in each region
#        background-work.sh SERVER_BINARY SETUP RATE upgrade NEW_BINARY   each node restarts with it; then `upgrade finalize`
# cluster.sh describes SETUP and further variables.
set -euo pipefail
: "${DURATION_SECONDS:=30}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

run_sql() { psql "${2:-$url}" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"; }

load_expired_rows() {
  local region region_url
  run_sql "CREATE TABLE sessions (region text, id bigint, payload text, used_at timestamptz, PRIMARY KEY (region, id))
    WITH (locality = 'regional_by_row', region_column = 'region')"
  while read -r region region_url; do
    run_sql "INSERT INTO sessions SELECT '$region', id, lpad(id::text, 64, '0'), '2000-01-01' FROM generate_series(1, $1) id" "$region_url"
  done < <(jq -r '.nodes | unique_by(.region)[] | "\(.region) \(.sql_url)"' "$cluster")
}

# expire_rows ROW_COUNT polls only the last row of each region, because a scan would add load.
expire_rows() {
  local regions deadline=$((SECONDS + DURATION_SECONDS))
  regions=$(jq -r '.regions | join(",")' "$cluster")
  run_sql "ALTER TABLE sessions SET (ttl_column = 'used_at', ttl = '1 day')"
  while ((SECONDS < deadline)) && [[ $(run_sql "SELECT count(*) FROM sessions WHERE region = ANY ('{$regions}') AND id = $1") != 0 ]]; do
    sleep 1
  done
}

upgrade_nodes() {
  local id node_url
  while read -r id node_url; do
    taskset -c "$server_cores" "$1" sim fault --dir "$directory" upgrade "$id" "$1" >&2
    # shellcheck disable=SC2016
    timeout 30 sh -c 'until psql "$0" --no-psqlrc --command "SELECT FROM products WHERE sku = 1"; do sleep 0.2; done' "$node_url" &>/dev/null ||
      { echo "node $id does not answer 30 s after its upgrade" && return 1; }
  done < <(jq -r '.nodes[] | "\(.id) \(.sql_url)"' "$cluster")
  "$1" upgrade finalize --url "$url"
}

rate=$3 work=$4 argument=$5
[[ $work == expiry || $work == upgrade ]] || { echo "unknown work '$work'; expected expiry or upgrade" >&2 && exit 2; }
start_cluster "$1" "$2"
url=$(jq -r '.nodes[0].sql_url' "$cluster")
[[ $work != expiry ]] || load_expired_rows "$argument"
run_workload run shop --rate "$rate" --duration 8s --warmup 0s >&2

# The work starts 4 s after the driver's first operation.
run_shop --rate "$rate" --warmup 2s --duration "${DURATION_SECONDS}s" 2>"$directory/progress.txt" >"$directory/summary.txt" &
workload=$!
until grep -qs '^Offering' "$directory/progress.txt" || ! kill -0 $workload; do sleep 0.1; done
sleep 4
start_seconds=$SECONDS
if [[ $work == expiry ]]; then expire_rows "$argument"; else upgrade_nodes "$argument"; fi
echo "$work took $((SECONDS - start_seconds)) of the remaining $((DURATION_SECONDS - 2)) s of the mix"
wait $workload || { cat "$directory/progress.txt" "$directory/summary.txt" && exit 1; }
[[ $work != expiry ]] || echo "$(run_sql 'SELECT count(*) FROM sessions') expired rows remain"
jq -r '[.operations[] | select(.p99_objective_ms) | .slow_percentage = 100 * (.slow_count + .failure_count) / .count] as $rows
  | "\([.operations[].failure_count] | add) failed \([.errors[]? | "\(.kind) \(.count)"]);"
    + " \($rows | map(select(.slow_percentage <= 1)) | length) of \($rows | length) rows have at most 1% of slow operations | "
    + ($rows | max_by(.slow_percentage) | "\(.operation) in \(.region): p99 \(.p99_ms // "inf"), \(.slow_percentage | round)% slow")
  ' "$directory/report.json"
run_workload check shop >&2
