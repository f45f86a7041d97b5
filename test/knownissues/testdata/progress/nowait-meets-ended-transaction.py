#!/usr/bin/python3
# Depends on timing.
"""NOWAIT near the leader meets the lock of a distant transaction whose ROLLBACK has been acknowledged."""
from cluster import *


def detect_bug():
    near, distant = connect_node(1, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1)"), connect_node(7)
    codes = []
    for _ in range(10):
        assert run_sql(distant, "BEGIN", "SELECT id FROM jobs FOR UPDATE", "ROLLBACK").code == "ok"
        codes.append(run_sql(near, "SELECT id FROM jobs FOR UPDATE NOWAIT").code)
    return "55P03" in codes


run_test(detect_bug, region_count=3)
