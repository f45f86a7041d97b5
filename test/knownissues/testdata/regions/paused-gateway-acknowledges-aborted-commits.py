#!/usr/bin/python3
# Depends on timing.
"""A gateway that resumes after a recovery acknowledges direct commits that the recovery has aborted everywhere.

CONTROL=1 restarts the lost nodes with their disks instead of recovering their region.
"""
import itertools
import signal
import threading
import time

import psycopg

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

HOME_REGIONS = {"orders": "eu-west", "payments": "us-west", "events": "us-east"}
LOST_NODES = [7, 8, 9]
CLIENT_COUNT = 90


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes()
    for table, region in HOME_REGIONS.items():
        cluster.run_query(1, f"CREATE TABLE {table} (id int PRIMARY KEY) WITH (home_region = '{region}')")
    time.sleep(5)
    gateway = 2 if 3 in cluster.list_read_replicas("orders") else 3
    row_ids, is_stopped = itertools.count(1), threading.Event()
    acknowledged_at: dict[int, float] = {}

    def insert_rows(connection: psycopg.Connection) -> None:
        connection.execute("SET direct_commit = on")
        while not is_stopped.is_set():
            row_id = next(row_ids)
            try:
                connection.execute(";".join(f"INSERT INTO {table} VALUES ({row_id})" for table in HOME_REGIONS))
            except psycopg.Error:
                return
            acknowledged_at[row_id] = time.monotonic()

    clients = [threading.Thread(target=insert_rows, args=[cluster.open_connection(gateway)], daemon=True)
               for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
        time.sleep(0.003)
    time.sleep(3)
    cluster.signal_nodes([gateway], signal.SIGSTOP)
    is_stopped.set()
    time.sleep(0.15)
    cluster.kill_nodes(LOST_NODES)
    if IS_CONTROL:
        for node_id in LOST_NODES:
            cluster.inject_fault("restart", node_id)
        time.sleep(25)
    else:
        cluster.replace_nodes(LOST_NODES)
        cluster.recover_region("eu-west")
    time.sleep(2)
    resumed_at = time.monotonic()
    cluster.signal_nodes([gateway], signal.SIGCONT)
    time.sleep(3)

    stored_ids: set[int] = set()
    for table in HOME_REGIONS:
        query = f"SELECT coalesce(array_agg(id), '{{}}') FROM {table}"
        stored_ids.update(wait_until(lambda: cluster.run_query(1, query), 30, query)[0][0])
    late_ids = {row_id for row_id, timestamp in acknowledged_at.copy().items() if timestamp > resumed_at}
    log_message(f"{len(late_ids)} commits were acknowledged after the gateway resumed")
    missing_count = len(late_ids - stored_ids)
    return f"{missing_count} commits that were acknowledged after the recovery are in no table" if missing_count else None


run_reproduction(run_scenario)
