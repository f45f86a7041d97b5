#!/usr/bin/python3
# Depends on timing.
"""A cut-off holder of an advisory lock is not terminated before the lock passes on, if it waits for a commit or a release.

CONTROL=1 leaves the holders idle. Imports faults/cluster.py."""
import select
from concurrent.futures import ThreadPoolExecutor
from cluster import *

# Each case has a statement before the cut, and one after it.
CASES = {
    "commit": ("BEGIN; UPDATE stock SET v = 5 WHERE region = 'eu-west' AND k = 1", "COMMIT"),
    "second lock": ("SELECT 1", "SELECT pg_advisory_lock(1000)"),
    "idle timeout": ("SET idle_in_transaction_session_timeout = '20s'; BEGIN", None),
}


def test():
    create_tables()
    holders, rivals = [connect(8) for _ in CASES], [connect(1) for _ in CASES]
    for key, (holder, (setup, _)) in enumerate(zip(holders, CASES.values())):
        holder.execute(f"SET unavailable_timeout = '60s'; SELECT pg_advisory_lock({key})")
        if not IS_CONTROL:
            holder.execute(setup)
    inject_fault("isolate-node", 8)
    for holder, (_, statement) in zip(holders, CASES.values()):
        if statement and not IS_CONTROL:
            holder.pgconn.send_query(statement.encode())

    def check_holder(key, name):
        code, seconds = run_timed(rivals[key], f"SET unavailable_timeout = '60s'; SELECT pg_advisory_lock({key})")
        has_response = bool(select.select([holders[key].fileno()], [], [], 1)[0])
        print(f"{name}: the rival's lock: {code} after {seconds:.1f} s; the holder has a response: {has_response}")
        return code == "ok" and not has_response

    with ThreadPoolExecutor() as executor:
        return any(list(executor.map(check_holder, range(len(CASES)), CASES)))


run_test(test)
