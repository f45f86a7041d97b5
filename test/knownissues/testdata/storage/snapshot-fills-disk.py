#!/usr/bin/python3
# Depends on timing.
"""A restarted voter whose disk is over half full makes inserts fail with 53100 while it catches up."""
import collections
import sys
import time

import psycopg

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, run_reproduction, wait_until

DISK_MIB, ROW_COUNT = 3200 if IS_CONTROL else 1900, 1000 * 1024


def reproduce(cluster):
    gateway, _, victim = [cluster.add_node(flags=["--cache-size=256MiB"]) for _ in range(3)]
    victim.mount_disk(DISK_MIB)
    cluster.start_nodes()
    gateway.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    gateway.run_sql("CREATE TABLE carts (id int PRIMARY KEY, body text)")
    gateway.run_sql("INSERT INTO carts SELECT g, '' FROM generate_series(1, 1000) g")
    for first_id in range(0, ROW_COUNT, 2048):
        if not wait_until(lambda: gateway.copy_random_rows("documents", range(first_id, first_id + 2048)) is None, 60):
            raise RuntimeError("the rows do not fit")
    time.sleep(8)
    print(f"node 3 has {victim.get_free_mib()} of {DISK_MIB} MiB free; its reserve is 256 MiB")
    victim.stop_process()
    # Overwriting the same 1,000 rows adds no data, but makes the other voters trim their logs.
    with gateway.open_connection() as connection:
        for index in range(400):
            connection.execute(f"UPDATE carts SET body = repeat(md5('{index}'), 32)")
            time.sleep(0.03)
    time.sleep(5)
    victim.start_process()
    outcomes, restart_count, deadline = collections.Counter(), 0, time.monotonic() + 45
    with gateway.open_connection() as connection:
        while time.monotonic() < deadline:
            try:
                connection.execute(f"INSERT INTO carts VALUES ({2000 + outcomes.total()}, '')")
                outcomes["committed"] += 1
            except psycopg.Error as error:
                outcomes[error.sqlstate] += 1
            if not victim.is_running():
                restart_count += 1
                print("node 3 exited:", victim.read_log().splitlines()[-1][:250])
                victim.start_process()
            time.sleep(0.05)
    indexes = dict(gateway.run_sql("SELECT node_id, applied_index FROM regionsql.replicas WHERE group_id = 2"))
    failure_count = victim.read_log().count("snapshot transfer failed")
    has_caught_up = indexes.get(victim.id, 0) > indexes[gateway.id] - 20
    return not has_caught_up or restart_count > 0 or outcomes["53100"] > 0, (
        f"45 s after the restart: applied indexes {indexes}, {failure_count} failed snapshots, "
        f"{restart_count} exits, inserts {dict(outcomes)}")


run_reproduction(reproduce)
