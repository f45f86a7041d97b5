#!/usr/bin/python3
# Depends on timing.
"""Local FOR UPDATE blocks of 70 ms arrive 30 times a second on a hot row. CONTROL=1 sends 5 a second."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_queue():
    connect_node(1, "CREATE TABLE stock (sku int PRIMARY KEY, available int)", "INSERT INTO stock VALUES (1, 1000000)")
    rate = 5 if IS_CONTROL else 30
    connections = [connect_node(index % 3 + 1) for index in range(rate * 8)]

    def run_checkout(index):
        time.sleep(index / rate)
        return run_sql(connections[index], "BEGIN", "SELECT available FROM stock WHERE sku = 1 FOR UPDATE", "SELECT pg_sleep(0.07)",
                       "UPDATE stock SET available = available - 1 WHERE sku = 1", "COMMIT")

    results = map_concurrently(run_checkout, range(len(connections)))
    print(count_codes(results), "latency by second of arrival:", [result.seconds for result in results[::rate]])
    return results[-1].seconds > 5


run_test(check_queue, region_count=1)
