#!/usr/bin/env bash
# Prints the saturation throughput of one node on each number of cores, and its efficiency relative to the first.
#
# Usage: node-scaling.sh SERVER_BINARY CORE_COUNT...
# OFFERED_RATE_PER_CORE must exceed the throughput of one core. fixed-rate.sh describes further variables.
set -euo pipefail

server=$1
shift
for core_count; do
  SERVER_CORE_COUNT=$core_count "$(dirname "$0")/fixed-rate.sh" "$server" one-node \
    $((core_count * ${OFFERED_RATE_PER_CORE:-1200})) --connections $((32 * core_count)) --pool-timeout 50ms |
    sed -nE 's/^objective .* on ([0-9]+) cores: ([0-9]+) of .*/\1 \2/p'
done | awk '
  NR == 1 { first_rate_per_core = $2 / $1 }
  { printf "%d cores: %d checkouts/s, efficiency %.0f%%\n", $1, $2, 100 * $2 / $1 / first_rate_per_core }'
