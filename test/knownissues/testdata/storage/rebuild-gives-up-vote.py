#!/usr/bin/python3
# Depends on timing.
"""A voter destroys its replica for a snapshot that fits, so the death of one other node stops the group."""
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, run_reproduction, wait_until

DISK_MIB, ROW_COUNT = 1200, 100 * 1024
# The snapshot of about 105 MiB would leave over 200 MiB. The reserve is 256 MiB.
FREE_MIB = 600 if IS_CONTROL else 350


def reproduce(cluster):
    gateway, _, victim = [cluster.add_node(flags=["--cache-size=128MiB"]) for _ in range(3)]
    victim.mount_disk(DISK_MIB)
    cluster.start_nodes()
    gateway.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    gateway.run_sql("CREATE TABLE carts (id int PRIMARY KEY, body text)")
    gateway.run_sql("INSERT INTO carts SELECT g, '' FROM generate_series(1, 1000) g")
    for first_id in range(0, ROW_COUNT, 2048):
        gateway.copy_random_rows("documents", range(first_id, first_id + 2048))
    time.sleep(8)
    victim.stop_process()
    wait_until(lambda: gateway.run_sql("UPDATE carts SET body = ''"), 20)
    # These updates make the other voters trim their logs.
    with gateway.open_connection() as connection:
        for index in range(400):
            connection.execute(f"UPDATE carts SET body = repeat(md5('{index}'), 32)")
            time.sleep(0.02)
    time.sleep(5)
    with open(f"{victim.data_directory}/other-data", "wb") as file:
        file.write(bytes((victim.get_free_mib() - FREE_MIB) << 20))
    leader_id = gateway.run_sql("SELECT leader_node_id FROM regionsql.replicas WHERE group_id = 2")[0][0]
    leader, survivor = cluster.nodes[leader_id - 1], cluster.nodes[2 - leader_id]
    log_offset = len(victim.read_log())
    victim.start_process()
    messages = ['"destroyed the replica" group=2', '"received a snapshot" group=2']
    event = wait_until(lambda: [text for text in messages if text in victim.read_log()[log_offset:]], 20, 0.005)
    if not event:
        raise RuntimeError("node 3 needed no snapshot")
    leader.stop_process()
    has_committed = bool(wait_until(lambda: survivor.run_sql("UPDATE carts SET body = '' WHERE id = 1"), 20))
    return not has_committed, f"leader killed after {event}; a write committed within 20 s: {has_committed}"


run_reproduction(reproduce)
