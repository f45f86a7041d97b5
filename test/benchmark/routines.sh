#!/usr/bin/env bash
# Compares function calls, inserts with triggers and SKIP LOCKED dequeues on two servers, which take turns.
# Usage: routines.sh URL URL [CASE...]. Each URL names a database whose schema routines it replaces.
set -euo pipefail
urls=("$1" "$2")
shift 2
seconds=${SECONDS_PER_RUN:-3}
repeats=${REPEATS:-3}

schema=$(cat <<'SQL'
DROP SCHEMA IF EXISTS routines CASCADE; CREATE SCHEMA routines;
CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items SELECT i, i FROM generate_series(1, 10000) i;
CREATE FUNCTION add_tax(price int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN price + price / 5; END';
CREATE FUNCTION add_fee(price int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT price + 3';
CREATE FUNCTION get_price(key int) RETURNS int LANGUAGE plpgsql AS 'DECLARE p int; BEGIN SELECT price INTO p FROM items WHERE id = key; RETURN p; END';
CREATE FUNCTION sum_loop(count int) RETURNS bigint LANGUAGE plpgsql AS
  'DECLARE s bigint := 0; BEGIN FOR i IN 1..count LOOP IF i % 3 = 0 THEN s := s + i; END IF; END LOOP; RETURN s; END';
CREATE FUNCTION fill_array(count int) RETURNS int LANGUAGE plpgsql AS
  'DECLARE a int[]; b int[]; BEGIN FOR i IN 1..count LOOP a[i] := i; b := b || i; END LOOP; RETURN a[count] + b[1]; END';
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed_at := now(); RETURN NEW; END';
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO changes (item, amount) VALUES (NEW.id, NEW.amount); RETURN NULL; END';
CREATE TABLE changes (id bigserial PRIMARY KEY, item bigint, amount int);
CREATE TABLE plain (id bigserial PRIMARY KEY, amount int, changed_at timestamptz);
CREATE TABLE touched (id bigserial PRIMARY KEY, amount int, changed_at timestamptz);
CREATE TABLE audited (id bigserial PRIMARY KEY, amount int, changed_at timestamptz);
CREATE TRIGGER touch BEFORE INSERT ON touched FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TABLE jobs (id bigint PRIMARY KEY, state text NOT NULL DEFAULT 'ready', priority int NOT NULL DEFAULT 0);
CREATE INDEX ON jobs (priority, id) WHERE state = 'ready';
CREATE TABLE messages (id bigint PRIMARY KEY, body text);
SQL
)

# Each case has its number of clients, the table that it consumes, and its statement.
declare -A cases=(
  [call_loop]="1||SELECT sum_loop(100000)"
  [call_per_row]="1||SELECT sum(add_tax(price)) FROM items"
  [call_sql_per_row]="1||SELECT sum(add_fee(price)) FROM items"
  [call_query]="1||SELECT get_price(:key)"
  [call_query_per_row]="1||SELECT sum(get_price(i)) FROM generate_series(1, 1000) i"
  [call_array]="1||SELECT fill_array(5000)"
  [insert_plain]="8||INSERT INTO plain (amount) VALUES (:key)"
  [insert_before]="8||INSERT INTO touched (amount) VALUES (:key)"
  [insert_after]="8||INSERT INTO audited (amount) VALUES (:key)"
  [insert_plain_1000]="1||INSERT INTO plain (amount) SELECT generate_series(1, 1000)"
  [insert_before_1000]="1||INSERT INTO touched (amount) SELECT generate_series(1, 1000)"
  [insert_after_1000]="1||INSERT INTO audited (amount) SELECT generate_series(1, 1000)"
  [dequeue_delete]="8|messages|DELETE FROM messages WHERE id = (SELECT id FROM messages ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
  [dequeue_update]="8|jobs|UPDATE jobs SET state = 'active' WHERE id = (SELECT id FROM jobs WHERE state = 'ready' ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
)
[ $# -gt 0 ] || set -- $(printf '%s\n' "${!cases[@]}" | sort)

export PGOPTIONS='-c search_path=routines -c client_min_messages=warning'
for url in "${urls[@]}"; do psql "$url" --quiet --set ON_ERROR_STOP=1 --command "$schema"; done
for name in "$@"; do
  IFS='|' read -r client_count queue statement <<<"${cases[$name]}"
  rates=("" "")
  for _ in $(seq "$repeats"); do
    for side in 0 1; do
      [ -z "$queue" ] || psql "${urls[side]}" --quiet --command "TRUNCATE $queue" \
        --command "INSERT INTO $queue (id) SELECT generate_series(1, 40000 * $seconds)" --command "ANALYZE $queue"
      rates[side]+=" $(printf '\\set key random(1, 10000)\n%s\n' "$statement" |
        pgbench "${urls[side]}" --no-vacuum --protocol prepared --client "$client_count" --time "$seconds" --file - | awk '/^tps/ { printf "%.0f", $3 }')"
    done
  done
  printf '%-20s statements/s:%-24s |%s\n' "$name" "${rates[0]}" "${rates[1]}"
done
