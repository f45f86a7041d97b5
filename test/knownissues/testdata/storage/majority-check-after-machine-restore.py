#!/usr/bin/python3
"""A voter's whole machine is restored, and starts with --disk-check majority while the only other holder of a commit is down."""
import hashlib
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, run_reproduction, wait_until


def lose_commit(cluster):
    restored, lost, lagging = [cluster.add_node() for _ in range(3)]
    # The persistent marker is part of the snapshot.
    restored.environment["XDG_STATE_HOME"] = os.path.join(cluster.directory, "state")
    cluster.start_nodes()
    restored.run_sql("CREATE TABLE orders (id int PRIMARY KEY)")
    restored.run_sql("INSERT INTO orders VALUES (1)")
    time.sleep(3)
    lagging.stop_process()
    restored.stop_process()
    original, copy = restored.data_directory, restored.data_directory + "-copy"
    shutil.copytree(original, copy)
    os.makedirs(restored.environment["XDG_STATE_HOME"], exist_ok=True)
    shutil.copytree(restored.environment["XDG_STATE_HOME"], copy + "-state")
    restored.start_process()
    if not wait_until(lambda: lost.run_sql("INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING") >= 0, 60):
        raise RuntimeError("two voters commit nothing")
    lost.stop_process()
    restored.stop_process()
    # A reboot deletes this node's marker.
    os.remove(f"/dev/shm/regionsql-{os.geteuid()}/{hashlib.sha256(original.encode()).hexdigest()}")
    if not IS_CONTROL:
        restored.environment["XDG_STATE_HOME"] = copy + "-state"
    restored.data_directory, restored.flags = original if IS_CONTROL else copy, ["--disk-check=majority", "--accept-data-loss"]
    restored.start_process()
    lagging.start_process()
    rows = wait_until(lambda: lagging.run_sql("SELECT count(*) FROM orders"), 60)
    if not rows:
        return False, "the group refuses to serve"
    return rows != [(2,)], f"2 inserts were acknowledged; count(*) is {rows[0][0]}"


run_reproduction(lose_commit)
