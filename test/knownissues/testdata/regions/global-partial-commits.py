#!/usr/bin/python3
# Depends on timing.
"""The recovery of the global group leaves acknowledged commits with global writes half applied.

CONTROL=1 stops the clients 2 s before the faults.
"""
import itertools
import threading
import time

import psycopg

from cluster_helper import IS_CONTROL, run_reproduction


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_query(1, "CREATE TABLE east (id int PRIMARY KEY) WITH (home_region = 'us-east')")
    cluster.run_query(1, "CREATE TABLE west (id int PRIMARY KEY) WITH (home_region = 'us-west')")
    cluster.run_query(1, "CREATE TABLE catalog (id int PRIMARY KEY) WITH (locality = 'global')")
    row_ids, acknowledged_ids, stop_event = itertools.count(), set(), threading.Event()

    def run_client():
        try:
            with cluster.open_connection(4) as connection:
                while not stop_event.is_set():
                    row_id = next(row_ids)
                    connection.execute(f"INSERT INTO west VALUES ({row_id}); INSERT INTO east VALUES ({row_id});"
                                       f"INSERT INTO catalog VALUES ({row_id})")
                    acknowledged_ids.add(row_id)
        except psycopg.Error:
            pass

    for _ in range(24):
        threading.Thread(target=run_client, daemon=True).start()
        time.sleep(0.02)
    time.sleep(4)
    if IS_CONTROL:
        stop_event.set()
        time.sleep(2)
    cluster.inject_fault("partition", "us-east", "eu-west")
    time.sleep(0.45)
    cluster.kill_nodes([1, 2, 3, 4, 5, 6])
    cluster.inject_fault("heal")
    cluster.recover_region("global", node_id=7)
    cluster.replace_nodes([1, 2, 3, 4, 5, 6])
    cluster.recover_region("us-east", node_id=7)
    cluster.recover_region("us-west", node_id=7)
    east_ids, west_ids = ({row[0] for row in cluster.run_query(7, f"SELECT id FROM {name}")} for name in ("east", "west"))
    if partial_ids := (east_ids ^ west_ids) & acknowledged_ids:
        return (f"acknowledged commits half applied: {len(partial_ids)}, "
                f"lost: {len(acknowledged_ids - east_ids - west_ids)}")


run_reproduction(run_scenario)
