#!/usr/bin/python3
"""After a write and pg_advisory_unlock_all, a cursor returns a job whose advisory lock another session holds.

CONTROL=1 leaves out the write.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def detect_unlocked_row():
    worker = connect_node(1, "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE results (id int)",
                          "INSERT INTO jobs VALUES (1), (2), (3)", "BEGIN",
                          "DECLARE pending CURSOR FOR SELECT id FROM jobs WHERE pg_try_advisory_lock(id)",
                          "FETCH pending", "SELECT 1" if IS_CONTROL else "INSERT INTO results VALUES (1)",
                          "SELECT pg_advisory_unlock_all()")
    other_worker = connect_node(1)
    assert other_worker.execute("SELECT pg_try_advisory_lock(2)").fetchone()[0]
    rows = worker.execute("FETCH pending").fetchall()
    print("expected [(3,)], actual:", rows)
    return rows != [(3,)]


run_test(detect_unlocked_row, region_count=1, options=("--nodes-per-region", "1"))
