#!/usr/bin/python3
# Depends on timing.
"""The rollback of a bulk commit that a paused read replica lacks also discards earlier commits of another table.

Those commits did not write the paused replica's table, and their own read replica has them all.
CONTROL=1 restarts the node instead of resuming it, which discards the closed timestamp of its replica.
"""
import time

from cluster_helper import IS_CONTROL, TWO_REGIONS, Cluster, log_message, run_reproduction

COMMIT_COUNT = 15
# The 6 MB exceed the threshold of a bulk transaction, 4 MiB.
INSERT_BULK_CREDITS = "INSERT INTO credits SELECT id, repeat('x', 1000) FROM generate_series(1000, 6999) id"


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(TWO_REGIONS)
    cluster.run_query(1, "CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE credits (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 2)")
    cluster.run_query(4, "INSERT INTO debits VALUES (0); INSERT INTO credits VALUES (0)")
    time.sleep(7)  # A read replica saves its state every 5 s.
    [paused_node] = cluster.list_read_replicas("debits")
    gateway = 2 if paused_node == 1 else 1
    connection = cluster.open_connection(4)
    cluster.inject_fault("pause", paused_node)
    time.sleep(4)
    for row_id in range(1, COMMIT_COUNT + 1):
        connection.execute("INSERT INTO credits VALUES (%s)", [row_id])
    connection.execute(f"{INSERT_BULK_CREDITS}; INSERT INTO debits VALUES (1)")
    time.sleep(3)
    cluster.kill_nodes([4, 5, 6])
    cluster.inject_fault("restart" if IS_CONTROL else "resume", paused_node)
    cluster.wait_for_nodes([paused_node])
    cluster.replace_nodes([4, 5, 6])
    cluster.recover_region("eu-west", node_id=gateway)
    kept_count, bulk_row_count = cluster.run_query(
        gateway, "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 1000) FROM credits WHERE id > 0")[0]
    log_message(f"earlier commits kept: {kept_count}, rows of the bulk commit kept: {bulk_row_count}")
    if kept_count < COMMIT_COUNT:
        return f"the recovery kept {kept_count} of the {COMMIT_COUNT} commits before the bulk commit"
    return None


run_reproduction(run_scenario)
