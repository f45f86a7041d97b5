#!/usr/bin/python3
# Depends on timing.
"""A leader whose processors are busy gets a network delay of 100 ms. The control leaves its processors idle."""
import statistics
from cluster import *


def test():
    connection = create_tables()
    leader = find_leader(connection, "stock", "us-west")
    clients = [(4 if leader != 4 else 5, "UPDATE stock SET v = v + 1 WHERE region = 'us-west' AND k = 1")]
    clients += [] if IS_CONTROL else [(leader, "SELECT count(md5(k::text)) FROM generate_series(1, 1000000) k")] * 4
    samples = record_clients(clients, lambda: (time.sleep(3), inject_fault("node-delay", leader, "100ms"), time.sleep(15)), interval=0.005)[0]
    median = statistics.median(sample.seconds for sample in samples if sample.start > 9)
    print(f"median commit 6 to 15 s after the fault: {median * 1000:.0f} ms")
    return median > 0.1


run_test(test)
