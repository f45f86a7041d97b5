#!/usr/bin/python3
# Depends on timing.
"""A cross-region escrow update commits while a later UPDATE has locked its row. That block then fails."""
from cluster import *


def detect_bug():
    local = connect_node(1, "CREATE TABLE stock (sku int PRIMARY KEY, available int)", "INSERT INTO stock VALUES (1, 10)")
    remote = connect_node(7, "BEGIN", "UPDATE stock SET available = available - 1 WHERE sku = 1")
    locked = run_sql(local, "BEGIN", "SET LOCAL lock_timeout = '3s'", "UPDATE stock SET available = available * 2 WHERE sku = 1")
    return locked.code == "ok" and run_sql(remote, "COMMIT").code == "ok"


run_test(detect_bug, region_count=3)
