#!/usr/bin/python3
# Depends on timing.
"""Three nodes of different regions die 1.5 s apart, during global writes with a timeout of 2 s."""
from cluster import *


def test():
    create_tables()

    def run_scenario():
        for node in () if IS_CONTROL else (6, 1, 9):
            inject_fault("kill", node)
            time.sleep(1.5)
        time.sleep(7)

    clients = [(node, f"UPDATE products SET v = v + 1 WHERE k = {node}") for node in (2, 3, 4, 7, 10, 13)]
    slowest = max(sum(record_clients(clients, run_scenario, "SET unavailable_timeout = '2s'"), []), key=lambda sample: sample.seconds)
    print(f"slowest global write: {slowest.code} after {slowest.seconds:.1f} s; the timeout and the outcome timeout allow 4 s")
    return slowest.seconds > 4


run_test(test, has_five_regions=True)
