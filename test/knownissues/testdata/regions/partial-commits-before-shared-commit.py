#!/usr/bin/python3
# Depends on timing.
"""A recovery keeps transactions half applied if one copy lacks them and a later commit also wrote a healthy region.

CONTROL=1 isolates no node.
"""
import re
import time

from cluster_helper import IS_CONTROL, run_reproduction


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_query(1, "CREATE TABLE a (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE b (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)")
    cluster.run_query(1, "CREATE TABLE east (id int PRIMARY KEY)")
    time.sleep(4)
    lagging_nodes = cluster.list_read_replicas("a")
    connection = cluster.open_connection(7)
    for node_id in [] if IS_CONTROL else lagging_nodes:
        cluster.inject_fault("isolate-node", node_id)
    time.sleep(4)
    for row_id in range(20):
        connection.execute(f"INSERT INTO a VALUES ({row_id}); INSERT INTO b VALUES ({row_id})")
    connection.execute("DELETE FROM b WHERE id = 0; INSERT INTO east VALUES (0)")
    time.sleep(4)
    cluster.kill_nodes([7, 8, 9])
    cluster.inject_fault("heal")
    cluster.replace_nodes([7, 8, 9])
    printed_count = sum(map(int, re.findall(r"kept only in part: (\d+)", cluster.recover_region("eu-west").stdout)))
    partial_count = cluster.run_query(1, "SELECT count(*) FROM b WHERE id NOT IN (SELECT id FROM a)")[0][0]
    if partial_count:
        return f"{partial_count} transactions are kept in part; the command counted {printed_count}"


run_reproduction(run_scenario)
