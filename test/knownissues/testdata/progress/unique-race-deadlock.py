#!/usr/bin/python3
# Depends on timing.
"""Nine blocks insert the same cluster-wide unique key at once. CONTROL=1 gives each its own key."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_races():
    connect_node(1, f"CREATE TABLE users (region text DEFAULT gateway_region(), id uuid DEFAULT gen_random_uuid(), email text UNIQUE, PRIMARY KEY (region, id)) {BY_ROW}")
    deadline, results = time.time() + 20, []

    def run_races(index):
        connections = [connect_node(node_id) for node_id in range(1, 10)]
        while (start := time.time()) < deadline:
            email = "gen_random_uuid()" if IS_CONTROL else f"'{index}-{start}'"
            race = map_concurrently(lambda connection: run_sql(connection, "BEGIN", "INSERT INTO users DEFAULT VALUES", f"INSERT INTO users (email) VALUES ({email})", "COMMIT"), connections)
            assert IS_CONTROL or count_codes(race).get("ok") == 1, race
            results.extend(race)

    map_concurrently(run_races, range(12))
    slowest = max(result.seconds for result in results)
    print(count_codes(results), f"slowest answer {slowest} s")
    return "40P01" in count_codes(results) or slowest > 2.3


run_test(check_races)
