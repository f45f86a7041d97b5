#!/usr/bin/python3
# Depends on timing.
"""The global leader stops on SIGTERM, during cross-region commits with a timeout of 500 ms."""
import signal
from cluster import *


def test():
    leader = find_leader(create_tables(), "products", "global")

    def run_scenario():
        time.sleep(3)
        if not IS_CONTROL:
            os.kill(json.load(open(CLUSTER + "/cluster.json"))["nodes"][leader - 1]["pid"], signal.SIGTERM)
        time.sleep(8)

    clients = [(10 + k % 6, f"BEGIN; UPDATE stock SET v = v + 1 WHERE region = 'us-east' AND k = {k}; SELECT pg_sleep(random() / 4); COMMIT") for k in range(1, 25)]
    samples = sum(record_clients(clients, run_scenario, "SET unavailable_timeout = '500ms'"), [])
    codes = Counter(sample.code for sample in samples if sample.start > 1)
    print("results:", dict(codes))
    return codes["58R01"] > 0


run_test(test, has_five_regions=True)
