#!/usr/bin/python3
# Depends on timing.
"""40 clients update overlapping spans of over 4 MiB each. CONTROL=1 updates spans of 0.4 MiB."""
import sys
sys.dont_write_bytecode = True
from cluster import *
import random


def check_progress():
    connect_node(1, "CREATE TABLE documents (id int PRIMARY KEY, body text)", "INSERT INTO documents SELECT i, '' FROM generate_series(1, 4000) i")
    solo_seconds = max(run_sql(connect_node(node_id), "UPDATE documents SET body = repeat(md5(random()::text), 128) WHERE id <= 1121").seconds for node_id in (1, 2, 3))
    print(f"40 such transactions in sequence would take {40 * solo_seconds:.1f} s")
    deadline, results, answer_times = time.time() + 12, [], [time.time()]

    def run_client(index):
        connection = connect_node(index % 3 + 1, "SET statement_timeout = '40s'")
        while time.time() < deadline:
            updates = [f"UPDATE documents SET body = repeat(md5(random()::text), 128) WHERE id BETWEEN {start} AND {start + row_count}"
                       for start, row_count in ((random.randrange(2900), 100 if IS_CONTROL else 1100), (random.randrange(3900), 20))]
            results.append(run_sql(connection, "; ".join(updates)))
            answer_times.append(time.time())

    map_concurrently(run_client, range(40))
    longest_gap = max(later - earlier for earlier, later in zip(answer_times, answer_times[1:]))
    latencies = sorted(result.seconds for result in results)
    print(count_codes(results), f"median {latencies[len(latencies) // 2]} s, slowest {latencies[-1]} s, longest time without any answer {longest_gap:.1f} s")
    return latencies[-1] > max(15, 2 * 40 * solo_seconds)


run_test(check_progress, region_count=1)
