#!/usr/bin/python3
# Depends on timing.
"""A voter returns from a copy of its disk, which acknowledged a commit, to its original, whose log has more frames.

With CONTROL=1 the original writes no frame after the copy is made."""
import hashlib
import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, Cluster, run_reproduction, wait_until

WRITER_COUNT = 400


def get_marker_path(data_directory: str) -> str:
    return f"/dev/shm/regionsql-{os.geteuid()}/{hashlib.sha256(data_directory.encode()).hexdigest()}"


def lose_commit(cluster: Cluster) -> tuple[bool, str]:
    nodes = [cluster.add_node() for _ in range(3)]
    for node in nodes:
        node.environment["XDG_STATE_HOME"] = os.path.join(cluster.directory, f"state{node.id}")
    cluster.start_nodes()
    nodes[0].run_sql("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE events (id int PRIMARY KEY)")
    nodes[0].run_sql("INSERT INTO orders VALUES (1)")
    time.sleep(3)
    [(leader_id,)] = nodes[0].run_sql("SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'events'")
    restored = nodes.pop(leader_id - 1)
    lost, lagging = nodes
    writers = [restored.open_connection() for _ in range(WRITER_COUNT)]
    for writer in writers:
        writer.execute("INSERT INTO events VALUES (-1) ON CONFLICT DO NOTHING")

    restored.process.send_signal(signal.SIGSTOP)
    lost.process.kill()
    lagging.process.kill()
    original, copy = restored.data_directory, restored.data_directory + "-copy"
    shutil.copytree(original, copy)
    if not IS_CONTROL:
        # These writes cannot commit, but the leader logs them. An idle node without peers logs one frame a second.
        restored.process.send_signal(signal.SIGCONT)
        for index, writer in enumerate(writers):
            writer.pgconn.send_query(f"INSERT INTO events VALUES ({index})".encode())
            time.sleep(0.0007)
        time.sleep(3)
    for node in cluster.nodes:
        node.stop_process()

    # The copy runs with the same state directory but other shared memory, as in a new container.
    saved_marker = shutil.move(get_marker_path(original), os.path.join(cluster.directory, "marker"))
    restored.data_directory = copy
    for node in cluster.nodes:
        node.start_process()
    if not wait_until(lambda: restored.run_sql("SELECT count(*) FROM orders"), 60):
        raise RuntimeError("the cluster does not serve with the copy")
    time.sleep(1)
    lagging.stop_process()
    if not wait_until(lambda: lost.run_sql("INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING") >= 0, 60):
        raise RuntimeError("two voters commit nothing")
    lost.stop_process()
    time.sleep(2)  # The persistent marker is saved once a second.
    restored.stop_process()
    os.remove(get_marker_path(copy))
    shutil.move(saved_marker, get_marker_path(original))

    restored.data_directory = original
    restored.start_process()
    lagging.start_process()
    rows = wait_until(lambda: lagging.run_sql("SELECT count(*) FROM orders"), 20)
    if not rows:
        return False, "the group refuses to serve"
    return rows != [(2,)], f"2 inserts were acknowledged; count(*) is {rows[0][0]}"


run_reproduction(lose_commit)
