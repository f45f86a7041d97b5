#!/usr/bin/python3
"""A block that locks another region's hot row gets 53400 on every retry. CONTROL=1 omits the buyers."""
# Depends on timing.
from cluster import *

LOCKING_BLOCK = ("BEGIN", "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE", "UPDATE stock SET quantity = 1000000 WHERE id = 1", "COMMIT")
RETRY_COUNT = 20


def detect_bug():
    connect_node(1, "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 1000000)")
    deadline = time.time() + 10

    def repeat_statements(node_id, *statements):
        connection, results = connect_node(node_id), []
        while time.time() < deadline:
            results.append(run_sql(connection, *statements))
            time.sleep(0.02)
        return results

    for _ in range(0 if IS_CONTROL else 4):
        start_thread(repeat_statements, 1, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1")
    results_by_locker = map_concurrently(lambda node_id: repeat_statements(node_id, *LOCKING_BLOCK), [4, 5, 7])
    print("lockers:", [count_codes(results) for results in results_by_locker])
    return any(count_codes(results[-RETRY_COUNT:]) == {"53400": RETRY_COUNT} for results in results_by_locker)


run_test(detect_bug, region_count=3)
