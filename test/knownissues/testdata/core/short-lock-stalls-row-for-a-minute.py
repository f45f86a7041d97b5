#!/usr/bin/python3
# Depends on timing.
"""One row lock of 2.5 s turns the forwarded updates that wait for it into cross-region exclusive locks.

CONTROL=1 releases the lock at once.
"""
import collections
import sys
import threading
import time

sys.dont_write_bytecode = True
from reproduction_cluster import EXECUTOR, IS_CONTROL, run_reproduction, run_sql

DECREMENT = "UPDATE stock SET available = available - 1 WHERE sku = 1 AND available >= 1"
CLIENT_COUNTS = {DECREMENT + " RETURNING available": 100, DECREMENT: 6, f"BEGIN; {DECREMENT}; COMMIT": 6}


def run_client(connection, sql, stop_event, samples):
    while not stop_event.wait(0.2):
        start_time = time.monotonic()
        run_sql(connection, sql)
        samples[sql].append((time.monotonic(), time.monotonic() - start_time))


def run_scenario(cluster):
    holder, stop_event, samples = cluster.connect("us-west"), threading.Event(), collections.defaultdict(list)
    holder.execute("CREATE TABLE stock (sku int PRIMARY KEY, available int) WITH (home_region = 'us-east')")
    holder.execute("INSERT INTO stock VALUES (1, 100000000)")
    clients = [EXECUTOR.submit(run_client, cluster.connect(["us-west", "eu-west"][i % 2], i % 3), sql, stop_event, samples)
               for sql, count in CLIENT_COUNTS.items() for i in range(count)]
    time.sleep(5)
    lock_time = time.monotonic()
    holder.execute(f"BEGIN; SELECT * FROM stock WHERE sku = 1 FOR UPDATE; SELECT pg_sleep({0 if IS_CONTROL else 2.5}); COMMIT")
    time.sleep(20 if IS_CONTROL else 60)
    stop_event.set()
    for client in clients:
        client.result(100)
    for sql in CLIENT_COUNTS:
        before = max(duration for end_time, duration in samples[sql] if end_time < lock_time)
        print(f"longest latency {before:.1f} s before the lock, {max(d for _, d in samples[sql]):.1f} s after: {sql}")
    longest = max(duration for sql in list(CLIENT_COUNTS)[1:] for _, duration in samples[sql])
    return longest > 15, f"a guarded decrement without RETURNING took up to {longest:.1f} s"


run_reproduction(run_scenario)
