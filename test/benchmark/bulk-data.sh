#!/usr/bin/env bash
# Measures loading, scanning, rebalancing and restoring the shop's data in one region. It uses only commands that
# 0.3.0 has too, and needs psql and jq.
#
#   bulk-data.sh load BINARY DIRECTORY        COPY from 20 sessions into three nodes, and a scan right after it
#   bulk-data.sh move BINARY DIRECTORY        a move of one range of the orders to another group
#   bulk-data.sh restore BINARY DIRECTORY     a backup to a file, and its restore into six nodes
#   bulk-data.sh location BINARY DIRECTORY    the same with a directory, beside plain copies; not on 0.3.0
#   bulk-data.sh faults BINARY DIRECTORY      the same while a range moves and a leader is killed; not on 0.3.0
#   bulk-data.sh shop BINARY DIRECTORY        the shop alone, beside COPY and beside a move
#   bulk-data.sh postgres BINARY URL          the load on a running PostgreSQL
#
# DIRECTORY is absolute and must not exist, and is deleted afterwards. ORDER_COUNT, PROCESSOR_COUNT and CHECKOUT_RATE change the
# defaults. An order is four rows.
set -euo pipefail
mode=${1:?usage: bulk-data.sh load|move|restore|location|faults|shop BINARY DIRECTORY, or bulk-data.sh postgres BINARY URL}
binary=$2 directory=$3 order_count=${ORDER_COUNT:-2000000}
cluster=$directory/cluster
dataset=(--products 100000 --orders "$order_count" --shoppers 200000)

get_url() { jq -r '.nodes[0].sql_url' "$cluster/cluster.json"; }
run_sql() { psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "$(get_url)" --command "$1"; }

# time_command LABEL COMMAND...
time_command() {
  local start=${EPOCHREALTIME/./}
  "${@:2}" > /dev/null
  echo "$1: $(((${EPOCHREALTIME/./} - start) / 1000)) ms"
}

# start_cluster NODE_COUNT
start_cluster() {
  echo '{"regions": ["us-east"]}' > "$directory/topology.json"
  GOMEMLIMIT=2GiB "$binary" sim start --dir "$cluster" --topology "$directory/topology.json" --nodes-per-region "$1" \
    --processors-per-node "${PROCESSOR_COUNT:-4}" --node-flag=--cache-size=128MiB &> /dev/null
}

stop_cluster() {
  for pid in $(jq -r '.nodes[].pid' "$cluster/cluster.json"); do
    awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"
  done | xargs echo "peak resident MiB:"
  "$binary" sim stop --dir "$cluster" > /dev/null
  rm -r "$cluster"
}

load_shop() { "$binary" workload init shop "$@" "${dataset[@]}" 2>&1; }

# move_orders moves the range of the first shopper, and waits for its hand-over.
move_orders() {
  local count
  count=$(cat "$cluster"/logs/* | grep -c 'handed over a span' || true)
  run_sql "SELECT regionsql.move_range('orders', 'us-east', 0)"
  until (($(cat "$cluster"/logs/* | grep -c 'handed over a span') > count)); do sleep 0.2; done
}

print_moves() { grep -ho 'copied_rows=[0-9]* duration=[^ ]*' "$cluster"/logs/*; }

# measure_shop LABEL COMMAND... repeats the command while the shop runs.
measure_shop() {
  while [ ! -e "$directory/measured" ]; do "${@:2}"; done &
  # The command fails if the run misses the objective.
  "$binary" workload run shop --cluster "$cluster/cluster.json" --rate "${CHECKOUT_RATE:-300}" --duration 15s \
    > "$directory/report" 2>&1 || true
  touch "$directory/measured"
  wait $!
  rm "$directory/measured"
  echo "$1:"
  grep -E '^region|local checkout|product page|^Checkouts|^Checks' "$directory/report"
}

copy_events() {
  local name=events_${EPOCHREALTIME/./}
  run_sql "CREATE TABLE $name (id bigint PRIMARY KEY, sku bigint REFERENCES products, note text) WITH (read_replicas = 0)"
  time_command "COPY of 1000000 rows" run_sql "\\copy $name FROM $directory/events"
}

move_after_the_last() {
  until [ "$(run_sql "SELECT count(moving_to_group_id) FROM regionsql.ranges")" = 0 ]; do sleep 0.2; done
  move_orders > /dev/null
}

copy_files() {
  cp -r "$1" "$directory/copy"
  find "$directory/copy" -type f -exec sync {} +
}

# time_copy LABEL SOURCE
time_copy() {
  time_command "copy of $1, $(du -sm "$2" | cut -f 1) MiB" copy_files "$2"
  rm -r "$directory/copy"
}

# inject_faults moves a range, and then kills and restarts the leader of a regional group, unless that is the gateway.
inject_faults() {
  [ "$mode" = faults ] || return 0
  sleep 2
  run_sql "SELECT regionsql.move_range('orders', 'us-east', 0)" &> /dev/null || true # A restore hides the table.
  sleep 1
  local node
  node=$(run_sql "SELECT coalesce(max(node_id), 2) FROM regionsql.replicas WHERE role = 'leader' AND home_region = 'us-east' AND node_id > 1")
  "$binary" sim fault --dir "$cluster" kill "$node" > /dev/null
  "$binary" sim fault --dir "$cluster" restart "$node" > /dev/null
}

digest_rows() {
  run_sql "SELECT count(*), sum(shopper_id * sku * quantity) FROM order_lines"
}

if [ "$mode" = postgres ]; then
  time_command load load_shop --url "$3"
  exit
fi
mkdir "$directory"
trap 'stop_cluster; rm -r "$directory"' EXIT
start_cluster 3
time_command load load_shop --cluster "$cluster/cluster.json"
case $mode in
load)
  time_command scan run_sql "SELECT count(*) FROM order_lines"
  ;;
move)
  sleep 25 # The replicas rewrite the loaded rows, and the table is split into ranges.
  time_command move move_orders
  print_moves
  ;;
restore)
  sleep 20 # 0.3.0 scans in quadratic time until it has rewritten the loaded rows.
  time_command backup "$binary" backup --url "$(get_url)" "$directory/backup"
  stop_cluster
  start_cluster 6
  time_command restore "$binary" restore --url "$(get_url)" "$directory/backup"
  sleep 10
  du -sm "$cluster"/node*/store | cut -f 1 | xargs echo "store MiB:"
  ;;
location | faults)
  sleep 10 # The replicas rewrite the loaded rows.
  expected=$(digest_rows)
  inject_faults &
  time_command backup "$binary" backup --url "$(get_url)" "file://$directory/backup"
  wait $!
  time_copy "the backup" "$directory/backup"
  stop_cluster
  start_cluster "${RESTORED_NODE_COUNT:-6}"
  inject_faults &
  time_command restore "$binary" restore --url "$(get_url)" "file://$directory/backup"
  wait $!
  [ "$(digest_rows)" = "$expected" ]
  du -sm "$cluster"/node*/store | cut -f 1 | xargs echo "store MiB:"
  ;;
shop)
  seq 1000000 | awk '{ print $1 "\t" $1 * 7919 % 100000 + 1 "\tevent " $1 * 104729 }' > "$directory/events"
  sleep 20 # The replicas rewrite and compact the loaded rows.
  measure_shop "shop alone" sleep 1
  measure_shop "shop beside COPY" copy_events
  measure_shop "shop beside moves" move_after_the_last
  print_moves
  exit
  ;;
*)
  echo "unknown mode $mode" >&2
  exit 2
  ;;
esac
[ "$(run_sql "SELECT count(*) FROM orders")" = "$order_count" ]
