#!/usr/bin/env bash
# Checks and measures change feeds on a new cluster. It needs PostgreSQL's programs in POSTGRES_BIN, and perl.
#
# Usage: change-feed.sh SERVER_BINARY SETUP faults RATE   a PostgreSQL subscriber under the shop, a repricing and faults
#        change-feed.sh SERVER_BINARY SETUP cost RATE     the shop without a feed, with a consumer, and also with an archive
#        change-feed.sh SERVER_BINARY SETUP publication RATE   the shop without and with a publication, alternately
#        change-feed.sh SERVER_BINARY SETUP lag RATE      the time from the shop's commits to their arrival at a consumer
#        change-feed.sh SERVER_BINARY SETUP rate ROWS     the CPU time of decoding, beside PostgreSQL's
#        change-feed.sh SERVER_BINARY SETUP subscription SCALE   the rates at which a subscription copies and follows pgbench
# cluster.sh describes SETUP and further variables.
set -euo pipefail
: "${PRODUCT_COUNT:=20000}" "${DURATION_SECONDS:=20}" "${POSTGRES_BIN:=/usr/lib/postgresql/15/bin}" "${SEED:=1}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"
PATH=$POSTGRES_BIN:$PATH

query() { psql "$1" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$2"; }

run_as_postgres() {
  if ((EUID == 0)); then (cd / && setpriv --reuid postgres --regid postgres --clear-groups "$@"); else "$@"; fi
}

# start_postgres sets postgres, the URL of a server that listens only on a socket.
start_postgres() {
  postgres_directory=$(run_as_postgres mktemp -d)
  trap 'run_as_postgres pg_ctl stop -D "$postgres_directory" -m immediate >&2; "$server" sim stop --dir "$directory" >&2
    rm -rf "$directory" "$postgres_directory"' EXIT
  run_as_postgres initdb --no-sync -U postgres "$postgres_directory" >/dev/null
  printf '%s\n' wal_level=logical fsync=off wal_retrieve_retry_interval=500ms wal_receiver_timeout=10s >>"$postgres_directory/postgresql.conf"
  run_as_postgres pg_ctl start -D "$postgres_directory" -l "$postgres_directory/log" -o "-k $postgres_directory -h ''" >&2
  postgres="postgresql://postgres@/postgres?host=$postgres_directory"
}

inject_faults() {
  local node_count regions
  node_count=$(jq '.nodes | length' "$cluster")
  mapfile -t regions < <(jq -r '.regions[]' "$cluster")
  inject() { echo "fault $*" && "$server" sim fault --dir "$directory" "$@" >/dev/null && sleep $((1 + RANDOM % 3)); }
  RANDOM=$SEED
  for ((round = 0; SECONDS < $1; round++)); do
    # The subscriber connects through one of the nodes 1 to 3.
    local node=$((1 + RANDOM % (round % 2 ? node_count : 3))) region=${regions[RANDOM % ${#regions[@]}]}
    case $((round % 5)) in
      0) inject kill $node && inject restart $node ;;
      4) for node in 1 2 3; do inject kill $node && inject restart $node; done ;;
      1) inject pause $node && inject resume $node ;;
      2) inject isolate-node $node && inject heal ;;
      3) inject isolate "$region" && inject heal ;;
    esac
    for table in stock orders; do
      local key="'$table', '$region', $((1 + RANDOM % PRODUCT_COUNT))"
      query "$url" "SELECT regionsql.split_range($key)" >/dev/null && query "$url" "SELECT 'moving $table to ' || regionsql.move_range($key)" || true
    done
  done
}

check_subscriber() {
  # For each stock row, the units that it had before any order. Then the number of orders that differ from their lines.
  local invariant="SELECT md5(string_agg(concat_ws(' ', region, sku, units), ',' ORDER BY region, sku)), (
      SELECT count(*) FROM orders FULL JOIN (SELECT order_id, sum(quantity * unit_price) FROM order_lines GROUP BY 1) l USING (order_id)
      WHERE total IS DISTINCT FROM sum)
    FROM (SELECT region, sku, sum(available) units FROM (SELECT region, sku, available FROM stock
      UNION ALL SELECT stock_region, sku, quantity FROM order_lines
      UNION ALL SELECT region, sku, -quantity FROM stock_adjustments) changes GROUP BY 1, 2) totals"
  local tables=(products stock orders order_lines cart_items stock_adjustments) expected actual snapshot_count=0
  start_postgres
  pg_dump "$url" --schema-only --no-owner --no-privileges | perl -0pe 's/\)\s*WITH \(.*?\);/);/gs' | psql "$postgres" --quiet >/dev/null
  query "$url" "CREATE PUBLICATION shop FOR TABLE $(IFS=, && echo "${tables[*]}")"
  query "$postgres" "CREATE SUBSCRIPTION shop CONNECTION '$url?connect_timeout=2' PUBLICATION shop"
  until [[ $(query "$postgres" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == t ]]; do sleep 1; done
  expected=$(query "$postgres" "$invariant")

  run_workload run reprice --rate "$1" --duration "${DURATION_SECONDS}s" >"$directory/report.txt" &
  local workload=$!
  sleep 8
  inject_faults $((SECONDS + DURATION_SECONDS - 15)) >&2 &
  local injector=$!
  while kill -0 $workload 2>/dev/null; do
    actual=$(query "$postgres" "$invariant") && ((++snapshot_count))
    [[ $actual == "$expected" ]] || { echo "FAILED: snapshot $snapshot_count has $actual, expected $expected" && wait && exit 1; }
  done
  wait $workload || tail -20 "$directory/report.txt"
  wait $injector
  echo "stock matches orders in $snapshot_count snapshots"

  for table in "${tables[@]}"; do
    read_rows() { PGTZ=UTC query "$1" "COPY $table TO STDOUT" | sort | tee "$directory/rows" | md5sum; }
    for ((attempt = 0; attempt < 30; attempt++)); do
      [[ $(read_rows "$url") == "$(read_rows "$postgres")" ]] && break || sleep 2
    done
    ((attempt < 30)) || { echo "FAILED: $table differs" && tail "$postgres_directory/log" && exit 1; }
    echo "$table has the same $(wc -l <"$directory/rows") rows"
  done
  query "$postgres" "SELECT count(*) || ' products were repriced' FROM products WHERE price_version > 0"
  echo "the subscriber connected $(grep -c 'apply worker .* has started' "$postgres_directory/log") times; its errors:"
  grep -o 'ERROR: .\{1,70\}' "$postgres_directory/log" | tr -d 0-9 | sort | uniq -c
}

# run_phase NAME runs the shop at the rate of its caller.
run_phase() { echo "$1: $(run_shop --rate "$rate" --duration "${DURATION_SECONDS}s" | tail -1)"; }

measure_publication() {
  local rate=$1
  run_shop --rate "$rate" --duration 5s >/dev/null
  for _ in 1 2 3; do
    run_phase 'without a publication'
    query "$url" 'CREATE PUBLICATION shop FOR ALL TABLES'
    run_phase 'with a publication'
    query "$url" 'DROP PUBLICATION shop'
  done
}

measure_cost() {
  local rate=$1 consumer
  query "$url" 'CREATE PUBLICATION shop FOR ALL TABLES'
  run_shop --rate "$rate" --duration 5s >/dev/null
  run_phase 'without a feed'
  pg_recvlogical -d "$url" --slot shop --create-slot --plugin pgoutput
  taskset -c "$driver_cores" pg_recvlogical -d "$url" --slot shop --start -s 1 -F 1 -f /dev/null -o proto_version=1 -o publication_names=shop &
  consumer=$!
  run_phase 'with a consumer'
  "$server" archive start --url "$url" "file://$directory/archive" >&2
  until [[ $(query "$url" "SELECT count(*) FROM regionsql.jobs WHERE kind = 'backup' AND state = 'succeeded'") != 0 ]]; do sleep 1; done
  run_phase 'with a consumer and an archive'
  "$server" archive stop --url "$url" >&2
  kill $consumer && wait
  pg_recvlogical -d "$url" --slot shop --drop-slot
  run_phase 'without a feed again'
}

measure_lag() {
  pg_recvlogical -d "$url" --slot lag --create-slot
  # shellcheck disable=SC2016
  PGTZ=UTC timeout $((DURATION_SECONDS + 3)) taskset -c "$driver_cores" \
    pg_recvlogical -d "$url" --slot lag --start -s 1 -F 1 -f - -o include-timestamp=on | perl -MTime::HiRes=time -ne '
      push @lags, (time - 3600 * $1 - 60 * $2 - $3) * 1000 % 86400000 if /^COMMIT.* (\d\d):(\d\d):([\d.]+)/;
      END { @lags = sort { $a <=> $b } @lags; printf "lag of %d commits: p50 %d p99 %d max %d ms\n", 0 + @lags, @lags[$#lags / 2, $#lags * .99, -1] }' &
  run_shop --rate "$1" --duration "${DURATION_SECONDS}s" | tail -1
  wait
}

# sum_cpu_ticks PID... includes the children that have ended.
sum_cpu_ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 + $16 + $17 } END { print sum }'; }

# measure_decoding NAME URL ROW_COUNT PID... inserts and then updates the rows, five in a transaction, before it decodes them.
measure_decoding() {
  local name=$1 url=$2 row_count=$3 end start_ticks start_time
  shift 3
  query "$url" 'CREATE TABLE decoded (id bigint PRIMARY KEY, quantity int, price numeric(10,2), name text, created_at timestamptz)'
  query "$url" 'CREATE PUBLICATION decoded FOR TABLE decoded'
  pg_recvlogical -d "$url" --slot decoded --create-slot --plugin pgoutput
  for statement in "INSERT INTO decoded SELECT i, 1, 9.99, 'a name of some forty characters ' || i, now() FROM generate_series(:low, :low + 4) i" \
    'UPDATE decoded SET quantity = 2 WHERE id BETWEEN :low AND :low + 4'; do
    printf '%s\n' '\set n :n + 1' '\set low :client_id * 100000000 + :n * 5' "$statement" |
      taskset -c "$driver_cores" pgbench "$url" -n -f - -D n=0 -c 20 -j 2 -t $((row_count / 200)) >/dev/null
  done
  end=$(query "$url" 'SELECT pg_current_wal_lsn()')
  sleep 5
  start_ticks=$(sum_cpu_ticks "$@") start_time=$EPOCHREALTIME
  taskset -c "$driver_cores" pg_recvlogical -d "$url" --slot decoded --start --endpos "$end" -f "$directory/$name" -F 0 \
    -o proto_version=1 -o publication_names=decoded
  local end_time=$EPOCHREALTIME
  sleep 0.2
  echo "$name $(grep -ac 'forty characters' "$directory/$name") $(($(sum_cpu_ticks "$@") - start_ticks)) $(getconf CLK_TCK) $start_time $end_time" |
    awk '{ printf "%s: %d rows, %d a second, %d per second of CPU time\n", $1, $2, $2 / ($6 - $5), $2 * $4 / $3 }'
}

# measure_subscription SCALE applies a backlog of pgbench, whose transactions have four changes each.
measure_subscription() {
  local start_time transaction_count=200000
  print_rate() { echo "$2 $start_time $EPOCHREALTIME" | awk -v name="$1" '{ printf "%s: %d a second\n", name, $1 / ($3 - $2) }'; }
  wait_until() {
    until [[ $(query "$url" "$1") == t ]]; do
      [[ $(query "$url" 'SELECT subenabled FROM pg_subscription') == t ]] || { query "$url" 'SELECT last_error FROM regionsql.jobs' && exit 1; }
      sleep 0.2
    done
  }
  start_postgres
  pgbench "$postgres" --initialize --quiet --scale "$1"
  pg_dump "$postgres" --schema-only --no-owner | psql "$url" --quiet >/dev/null
  query "$postgres" 'CREATE PUBLICATION pgbench FOR ALL TABLES'
  start_time=$EPOCHREALTIME
  query "$url" "CREATE SUBSCRIPTION pgbench CONNECTION '$postgres' PUBLICATION pgbench"
  wait_until "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
  print_rate 'copied rows' $(($1 * 100000))
  query "$url" 'ALTER SUBSCRIPTION pgbench DISABLE'
  pgbench "$postgres" --no-vacuum --protocol prepared --client 8 --jobs 4 --transactions $((transaction_count / 8)) | grep '^tps'
  query "$url" 'ALTER SUBSCRIPTION pgbench ENABLE'
  start_time=$EPOCHREALTIME
  wait_until "SELECT latest_end_lsn >= '$(query "$postgres" 'SELECT pg_current_wal_flush_lsn()')' FROM pg_stat_subscription"
  print_rate 'applied transactions' $transaction_count
  query "$url" 'SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history'
}

start_cluster "$1" "$2"
# The URL names the nodes of the first region.
url=$(jq -r '. as $c | [.nodes[] | select(.region == $c.regions[0]).sql_url] as $urls
  | $urls[0] | sub("@[^/]*"; "@" + ($urls | map(capture("@(?<address>[^/]*)").address) | join(",")))' "$cluster")
case $3 in
  faults) check_subscriber "$4" ;;
  cost) measure_cost "$4" ;;
  publication) measure_publication "$4" ;;
  lag) measure_lag "$4" ;;
  subscription) measure_subscription "$4" ;;
  rate)
    start_postgres
    measure_decoding PostgreSQL "$postgres" "$4" "$(head -1 "$postgres_directory/postmaster.pid")"
    # shellcheck disable=SC2046
    measure_decoding regionsql "$url" "$4" $(jq '.nodes[].pid' "$cluster")
    ;;
  *) echo "unknown mode '$3'" >&2 && exit 2 ;;
esac
