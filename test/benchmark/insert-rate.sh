#!/usr/bin/env bash
# Prints the single-row inserts a second of closed-loop clients, which pay for any wait for a batch. It needs pgbench and psql.
#
# Usage: insert-rate.sh SERVER_BINARY SETUP CLIENT_COUNT...
set -euo pipefail
: "${PRODUCT_COUNT:=1000}"
# shellcheck source=test/benchmark/cluster.sh
source "$(dirname "$0")/cluster.sh"

start_cluster "$1" "$2"
shift 2
url=$(jq -r '.nodes[0].sql_url' "$cluster")
psql "$url" -qc "CREATE TABLE events (region text, id uuid, PRIMARY KEY (region, id))
  WITH (locality = 'regional_by_row', region_column = 'region')"
echo "INSERT INTO events VALUES ('us-east', gen_random_uuid())" >"$directory/insert.sql"
for client_count; do
  pgbench "$url" --no-vacuum --protocol prepared --file "$directory/insert.sql" --client "$client_count" --jobs 2 \
    --time "${DURATION_SECONDS:-5}" | awk -v count="$client_count" '$1 == "tps" { printf "%d clients: %d/s\n", count, $3 }'
done
