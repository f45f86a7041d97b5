#!/usr/bin/python3
# Depends on timing.
"""A recovery keeps transactions in part if one copy lags by seconds and a later bulk transaction wrote only the lost region.

CONTROL=1 makes that transaction small. Imports regions/cluster_helper.py.
"""
import time

from cluster_helper import IS_CONTROL, TWO_REGIONS, log_message, run_reproduction


def run_scenario(cluster):
    cluster.start_nodes(TWO_REGIONS, node_flags=["--no-balancing"])
    cluster.run_query(1, "CREATE TABLE a (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE b (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)")
    cluster.run_query(1, "CREATE TABLE imports (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 2)")
    time.sleep(4)
    (lagging_id,) = cluster.list_read_replicas("a")
    connection = cluster.open_connection(4)
    cluster.inject_fault("isolate-node", lagging_id)
    time.sleep(4)
    for row_id in range(20):
        connection.execute(f"INSERT INTO a VALUES ({row_id}); INSERT INTO b VALUES ({row_id})")
    connection.execute(f"INSERT INTO imports SELECT id, repeat('x', 1000) FROM generate_series(1, {10 if IS_CONTROL else 10000}) id")
    time.sleep(3)
    cluster.kill_nodes([4, 5, 6])
    cluster.inject_fault("heal")
    cluster.replace_nodes([4, 5, 6])
    cluster.recover_region("eu-west")
    ((a_count, b_count),) = cluster.run_query(4, "SELECT (SELECT count(*) FROM a), count(*) FROM b")
    log_message("recovered:", a_count, b_count)
    if a_count != b_count:
        return f"each transaction wrote both tables, but a has {a_count} rows and b has {b_count}"


run_reproduction(run_scenario)
