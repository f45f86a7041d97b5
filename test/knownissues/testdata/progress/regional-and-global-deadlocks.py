#!/usr/bin/python3
# Depends on timing.
"""Nine clients lock a regional and a global row in different orders. CONTROL=1 uses one order."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_latency():
    connect_node(1, "CREATE TABLE stock (id int PRIMARY KEY, v int) WITH (home_region = 'us-west'); CREATE TABLE price (id int PRIMARY KEY, v int) WITH (locality = 'global')",
                 "INSERT INTO stock VALUES (1, 1); INSERT INTO price VALUES (1, 1)")
    deadline, results, latencies, commit_times = time.time() + 20, [], [], []

    def run_client(node_id):
        connection = connect_node(node_id)
        updates = [f"UPDATE {table} SET v = v * 2 % 7 WHERE id = 1" for table in ("stock", "price")][::1 if IS_CONTROL or node_id % 2 else -1]
        while (start := time.time()) < deadline:
            while (result := run_sql(connection, "BEGIN", *updates, "COMMIT")).code in ("40001", "40P01"):
                results.append(result)
            results.append(result)
            latencies.append(time.time() - start)
            commit_times.append(time.time())

    map_concurrently(run_client, range(1, 10))
    longest_gap = max(later - earlier for earlier, later in zip(commit_times, commit_times[1:]))
    print(count_codes(results), f"longest transaction {max(latencies):.1f} s, longest time without a commit {longest_gap:.1f} s")
    return max(latencies) > 4 and longest_gap > 1


run_test(check_latency)
