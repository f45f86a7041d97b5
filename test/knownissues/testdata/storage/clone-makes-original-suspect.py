#!/usr/bin/python3
"""A clone of the cluster shares /dev/shm, writes more frames and stops. Then one original voter is lost and another restarts."""
# Depends on timing.
import concurrent.futures
import copy
import ctypes
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, Cluster, Node, run_reproduction, wait_until

CLONE_NEWNET = 0x40000000
CLONE_COMMIT_COUNT = 3000
CLONE_WRITE_TIMEOUT = 20
RECOVERY_TIMEOUT = 25


def create_clone(node: Node) -> Node:
    """Copies the data directory of the stopped node. The clone has its addresses, but its own state directory."""
    clone = copy.copy(node)
    clone.data_directory, clone.log_path = node.data_directory + "-clone", node.data_directory + "-clone.log"
    clone.environment = {**node.environment, "XDG_STATE_HOME": node.data_directory + "-clone-state"}
    shutil.copytree(node.data_directory, clone.data_directory)
    return clone


def run_clones(clones: list[Node]) -> None:
    """Moves the calling thread to a new network namespace, where the clones cannot reach the originals."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    try:
        for clone in clones:
            clone.start_process()
        if not wait_until(lambda: clones[0].run_sql("DELETE FROM orders") >= 0, 40):
            raise RuntimeError("the clone commits nothing")
        deadline = time.monotonic() + CLONE_WRITE_TIMEOUT
        with clones[0].open_connection() as connection:
            for order_id in range(CLONE_COMMIT_COUNT):
                connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
                if time.monotonic() > deadline:
                    break
    finally:
        for clone in clones:
            clone.stop_process()


def insert_order(node: Node, order_id: int, timeout: float) -> bool:
    return wait_until(lambda: node.run_sql(f"INSERT INTO orders VALUES ({order_id}) ON CONFLICT DO NOTHING") >= 0, timeout)


def restart_voter_after_clone(cluster: Cluster) -> tuple[bool, str]:
    restarted, lost, survivor = [cluster.add_node() for _ in range(3)]
    for node in cluster.nodes:
        node.environment["XDG_STATE_HOME"] = node.data_directory + "-state"
    cluster.start_nodes()
    survivor.run_sql("CREATE TABLE orders (id int PRIMARY KEY)")
    time.sleep(3)
    for node in cluster.nodes:
        node.stop_process()
    clones = [create_clone(node) for node in cluster.nodes]
    for node in cluster.nodes:
        node.start_process()
    if not all(insert_order(node, 1, 40) for node in cluster.nodes):
        raise RuntimeError("the original commits nothing after its restart")
    if not IS_CONTROL:
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            executor.submit(run_clones, clones).result()
    # The start of the clone revoked the original's proof, which the next frame renews.
    if not insert_order(restarted, 2, 40):
        raise RuntimeError("the original commits nothing after the clone has stopped")
    time.sleep(3)
    lost.stop_process()
    restarted.stop_process()
    restarted.start_process()
    if insert_order(survivor, 3, RECOVERY_TIMEOUT):
        return False, "two of three voters commit after the restart"
    if "this machine has run a newer copy of this disk" not in restarted.read_log():
        raise RuntimeError(f"no commit in {RECOVERY_TIMEOUT} s, but node {restarted.id} reports no newer copy")
    return True, f"no commit in {RECOVERY_TIMEOUT} s: node {restarted.id} takes its current disk for an older copy"


run_reproduction(restart_voter_after_clone)
