#!/usr/bin/python3
# Depends on timing.
"""The global leader dies while a row has pending cross-region writes. The control reads a row without any."""
from cluster import *


def test():
    leader = find_leader(create_tables(), "products", "global")
    clients = [(4, f"SELECT v FROM stock WHERE region = 'us-west' AND k = {2 if IS_CONTROL else 1}")]
    clients += [(7, "BEGIN; UPDATE stock SET v = v + 1 WHERE region = 'us-west' AND k = 1; SELECT pg_sleep(random() / 2); COMMIT")] * 6
    samples = record_clients(clients, lambda: (time.sleep(2), inject_fault("kill", leader), time.sleep(4)))[0]
    slowest = max(sample.seconds for sample in samples if sample.start > 1)
    print(f"slowest local read: {slowest * 1000:.0f} ms")
    return slowest > 0.3


run_test(test, has_five_regions=True)
