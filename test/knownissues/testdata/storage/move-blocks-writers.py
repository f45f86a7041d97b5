#!/usr/bin/python3
# Depends on timing.
"""One open cross-region transaction makes a range move block the other cross-region writers for 2 s."""
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, THREE_REGIONS, run_reproduction

CHECKOUT = "BEGIN; UPDATE stock SET units = units - 1 WHERE id = 2; UPDATE orders SET total = total + 1 WHERE id = 1; COMMIT"


def measure_max_latency(connection, duration):
    max_latency, deadline = 0, time.monotonic() + duration
    while (start := time.monotonic()) < deadline:
        connection.execute(CHECKOUT)
        max_latency = max(max_latency, time.monotonic() - start)
    return max_latency


def reproduce(cluster):
    cluster.start_simulator(THREE_REGIONS, "--nodes-per-region=1", "--packet-loss=0")
    east, west, _ = cluster.nodes
    east.run_sql("""
        CREATE TABLE stock (id int PRIMARY KEY, units int); INSERT INTO stock VALUES (1, 1000), (2, 1000);
        CREATE TABLE orders (id int PRIMARY KEY, total int) WITH (home_region = 'us-west'); INSERT INTO orders VALUES (1, 0)""")
    with west.open_connection() as checkout, west.open_connection() as reservation:
        measure_max_latency(checkout, 1)
        baseline = measure_max_latency(checkout, 3)
        if not IS_CONTROL:
            reservation.execute("BEGIN")
            reservation.execute("UPDATE stock SET units = units - 1 WHERE id = 1 AND units >= 1")
        east.run_sql("SELECT regionsql.move_range('stock', 1)")
        during_move = measure_max_latency(checkout, 6)
    return during_move > baseline + 1, f"slowest checkout: {baseline:.2f} s before the move, {during_move:.2f} s during it"


run_reproduction(reproduce)
