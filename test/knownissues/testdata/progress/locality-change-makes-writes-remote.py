#!/usr/bin/python3
# Depends on timing.
"""During an online change of home_region, local writes need the new home, and fail while it is cut off.

CONTROL=1 changes read_replicas instead, which also rewrites the table."""
from cluster import *

UPDATE = "UPDATE stock SET available = available + 1 WHERE k = %d"


def test_local_write():
    writer = connect_node(4, "CREATE TABLE stock (k int PRIMARY KEY, available int) WITH (home_region = 'us-west')",
                          "INSERT INTO stock SELECT k, 1 FROM generate_series(1, 1000) k", "SET unavailable_timeout = '4s'")
    blocker = connect_node(4, "BEGIN", UPDATE % 1000)  # Delays the last batch, as a large table would.
    parameter = "read_replicas = 2" if IS_CONTROL else "home_region = 'eu-west'"
    change = start_thread(run_sql, connect_node(1), f"ALTER TABLE stock SET ({parameter})")
    time.sleep(3)
    inject_fault("isolate", "eu-west")
    blocker.close()
    time.sleep(4)
    update = run_sql(writer, UPDATE % 1)
    print("update in us-west, 4 s into the cut of eu-west:", update, "; the change has ended:", change.done())
    return update.code == "58R01" and not change.done()


run_test(test_local_write)
