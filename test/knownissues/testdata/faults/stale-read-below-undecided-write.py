#!/usr/bin/python3
# Depends on timing.
"""A region is cut off during local commits on two groups. Another region then reads the rows with max_staleness."""
from cluster import *


def test():
    connection = create_tables()
    connection.execute("CREATE TABLE orders (k int PRIMARY KEY, v int) WITH (home_region = 'eu-west', read_replicas = 0)")
    connection.execute("INSERT INTO orders SELECT k, 0 FROM generate_series(1, 100) k")
    keys = range(1, 25)
    writers = [(7 + k % 3, f"UPDATE stock SET v = v + 1 WHERE region = 'eu-west' AND k = {k}; UPDATE orders SET v = v + 1 WHERE k = {k}") for k in keys]
    record_clients([] if IS_CONTROL else writers, lambda: inject_fault("isolate", "eu-west"), interval=0)
    connection.execute("UPDATE products SET v = 1 WHERE k = 1")  # The global replicas flush past the cut.
    time.sleep(8)
    readers = [(1, f"SELECT /*+ max_staleness(1h) */ * FROM stock JOIN products USING (k) WHERE region = 'eu-west' AND k = {k}") for k in keys]
    results = record_clients(readers, lambda: time.sleep(3), "SET unavailable_timeout = '1s'")
    unreadable_count = sum(all(sample.code == "58R01" for sample in samples) for samples in results)
    print(f"{unreadable_count} of {len(keys)} rows fail every bounded-stale read")
    return unreadable_count > 0


run_test(test)
