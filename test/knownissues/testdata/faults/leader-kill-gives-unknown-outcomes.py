#!/usr/bin/python3
# Depends on timing.
"""A regional leader dies during forwarded decrements of one row."""
from cluster import *


def test():
    connection = create_tables()
    leader = find_leader(connection, "stock", "us-west")

    def run_scenario():
        if not IS_CONTROL:
            inject_fault("kill", leader)
        time.sleep(4)

    clients = [(node, "UPDATE stock SET v = v - 1 WHERE region = 'us-west' AND k = 1") for node in (1, 2, 3, 7, 8, 9)] * 20
    codes = Counter(sample.code for sample in sum(record_clients(clients, run_scenario, interval=0), []))
    applied_count = -connection.execute("SELECT v FROM stock WHERE region = 'us-west' AND k = 1").fetchone()[0]
    print(f"results: {dict(codes)}; applied without an acknowledgement: {applied_count - codes['ok']}")
    return codes["40003"] > 0


run_test(test)
