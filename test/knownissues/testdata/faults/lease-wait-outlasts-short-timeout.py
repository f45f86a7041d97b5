#!/usr/bin/python3
# Depends on timing.
"""A node dies during global writes with a timeout of 100 ms. They wait for its read lease."""
from cluster import *


def test():
    create_tables()

    def run_scenario():
        for node in () if IS_CONTROL else (6,):
            inject_fault("kill", node)
            time.sleep(1.5)
        time.sleep(4)

    clients = [(node, f"UPDATE products SET v = v + 1 WHERE k = {node}") for node in (2, 3, 4, 7, 10, 13)]
    slowest = max(sum(record_clients(clients, run_scenario, "SET unavailable_timeout = '100ms'"), []), key=lambda sample: sample.seconds)
    print(f"slowest global write: {slowest.code} after {slowest.seconds:.1f} s; the timeout and the outcome timeout allow 2.1 s")
    return slowest.seconds > 2.1


run_test(test, has_five_regions=True)
