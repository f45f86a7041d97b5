#!/usr/bin/env bash
# Measures schema changes. It uses only commands that 0.3.0 has too, and needs psql and jq.
#
#   index-build.sh time BINARY DIRECTORY   durations from a gateway in the rows' region and from one 160 ms away
#   index-build.sh shop BINARY DIRECTORY   the shop's checkout latency without and beside an index build, in one region
#   index-build.sh postgres URL            the durations on a running PostgreSQL
#
# DIRECTORY must not exist, and is deleted afterwards. ROW_COUNT, PROCESSOR_COUNT and CHECKOUT_RATE change the defaults.
set -euo pipefail
mode=${1:?usage: index-build.sh time|shop BINARY DIRECTORY, or index-build.sh postgres URL}
row_count=${ROW_COUNT:-2000000}

run_sql() { psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "$1" --command "$2"; }

# time_sql LABEL URL STATEMENT
time_sql() {
  echo "$1: $(psql --no-psqlrc --quiet --set ON_ERROR_STOP=1 "$2" --command '\timing' --command "$3" | cut -d ' ' -f 2,3)"
}

# load_tables URL PARAMETERS
load_tables() {
  run_sql "$1" "DROP TABLE IF EXISTS large, small;
    CREATE TABLE large (id bigint PRIMARY KEY, code bigint, note text) $2; CREATE TABLE small (LIKE large INCLUDING ALL) $2"
  for ((first = 1; first <= row_count; first += 100000)); do
    run_sql "$1" "INSERT INTO large SELECT n, n * 2654435761 % 4294967296, md5(n::text)
      FROM generate_series($first::bigint, least($first + 99999, $row_count)) n"
  done
  run_sql "$1" "INSERT INTO small SELECT * FROM large WHERE id <= 100"
}

# time_changes LABEL URL
time_changes() {
  for _ in 1 2 3; do
    time_sql "$1, index of 100 rows" "$2" "CREATE INDEX measured ON small (code)"
    time_sql "$1, drop of that index" "$2" "DROP INDEX measured"
  done
  time_sql "$1, index of $row_count rows" "$2" "CREATE INDEX measured ON large (code)"
  [ "$(run_sql "$2" "SELECT count(*) FROM large WHERE code >= 0")" = "$row_count" ]
  run_sql "$2" "DROP INDEX measured"
}

# start_cluster TOPOLOGY
start_cluster() {
  mkdir "$directory"
  trap '"$binary" sim stop --dir "$directory/cluster" > /dev/null; rm -r "$directory"' EXIT
  echo "$1" > "$directory/topology.json"
  "$binary" sim start --dir "$directory/cluster" --topology "$directory/topology.json" \
    --processors-per-node "${PROCESSOR_COUNT:-4}" > /dev/null
}

get_url() { jq -r --arg region "$1" '[.nodes[] | select(.region == $region)][0].sql_url' "$directory/cluster/cluster.json"; }

# measure_shop LABEL
measure_shop() {
  # The command fails if the run misses the objective.
  "$binary" workload run shop --cluster "$directory/cluster/cluster.json" --rate "${CHECKOUT_RATE:-300}" --duration 20s \
    > "$directory/report" 2>&1 || true
  echo "$1:"
  grep -E '^region|local checkout|^Checkouts|^Checks' "$directory/report"
}

case $mode in
postgres)
  load_tables "$2" ""
  time_changes PostgreSQL "$2"
  ;;
time)
  binary=$2 directory=$3
  start_cluster '{"regions": ["us-east", "us-west", "ap-northeast"],
    "rtt_ms": {"us-east": {"us-west": 80, "ap-northeast": 160}, "us-west": {"ap-northeast": 110}}}'
  load_tables "$(get_url ap-northeast)" "WITH (home_region = 'ap-northeast', read_replicas = ${READ_REPLICAS:-0})"
  sleep 10 # The replicas rewrite the loaded rows.
  time_changes "near gateway" "$(get_url ap-northeast)"
  time_changes "far gateway" "$(get_url us-east)"
  ;;
shop)
  binary=$2 directory=$3
  start_cluster '{"regions": ["us-east"]}'
  "$binary" workload init shop --cluster "$directory/cluster/cluster.json" --products 100000 --orders "$row_count" \
    --shoppers 200000 > /dev/null
  sleep 20 # The replicas rewrite and compact the loaded rows.
  measure_shop "shop alone"
  for ((number = 1; ; number++)); do
    [ ! -e "$directory/measured" ] || break
    time_sql "index beside the shop" "$(get_url us-east)" "CREATE INDEX measured_$number ON orders (region, created_at)"
  done &
  measure_shop "shop beside index builds"
  touch "$directory/measured"
  wait $!
  ;;
*)
  echo "unknown mode $mode" >&2
  exit 2
  ;;
esac
