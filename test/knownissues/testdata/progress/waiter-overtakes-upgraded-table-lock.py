#!/usr/bin/python3
"""Two sessions hold ACCESS EXCLUSIVE at once if one went ahead of the other and its node then pauses.

CONTROL=1 does not pause the node.
"""
# Depends on timing.
import sys
sys.dont_write_bytecode = True
from cluster import *


def detect_two_holders():
    waiter = connect_node(1, "CREATE TABLE jobs (id int PRIMARY KEY)", "BEGIN")
    holder = connect_node(3, "BEGIN", "TABLE jobs")
    waiter_future = start_thread(run_sql, waiter, "LOCK jobs")
    time.sleep(1.5)
    holder.execute("LOCK jobs")
    process_id = list_nodes()[2]["pid"]
    if not IS_CONTROL:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(6)
    os.kill(process_id, signal.SIGCONT)
    has_two_holders = waiter_future.done() and waiter_future.result().code == "ok"
    if has_two_holders:
        print("waiter, expected to wait:", run_sql(waiter, "INSERT INTO jobs VALUES (1)", "COMMIT"))
    print("holder:", run_sql(holder, "INSERT INTO jobs VALUES (2)", "COMMIT"))
    return has_two_holders


run_test(detect_two_holders, options=("--nodes-per-region", "1"))
