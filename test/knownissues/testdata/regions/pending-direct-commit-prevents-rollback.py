#!/usr/bin/python3
# Depends on timing.
"""A recovery commits a pending, unacknowledged direct commit, which then prevents the rollback of partial commits.

CONTROL=1 does not send that COMMIT.
"""
import re
import time

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction

TOPOLOGY = {
    "regions": ["us-east", "us-west", "eu-west"],
    "rtt_ms": {"us-east": {"us-west": 80, "eu-west": 240}, "us-west": {"eu-west": 240}},
}
LOST_NODES = [7, 8, 9]


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(TOPOLOGY)
    cluster.run_query(1, "CREATE TABLE a (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE b (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)")
    cluster.run_query(1, "CREATE TABLE east (id int PRIMARY KEY)")
    time.sleep(4)
    connection = cluster.open_connection(7)
    connection.execute("SET direct_commit = on")
    for node_id in cluster.list_read_replicas("a"):
        cluster.inject_fault("isolate-node", node_id)
    time.sleep(6)
    for row_id in range(20):
        connection.execute(f"INSERT INTO a VALUES ({row_id}); INSERT INTO b VALUES ({row_id})")
    connection.execute("BEGIN; DELETE FROM b WHERE id = 0; INSERT INTO east VALUES (0)")
    time.sleep(0.5)
    if not IS_CONTROL:
        connection.pgconn.send_query(b"COMMIT")
    time.sleep(0.18)  # The prepares have arrived, and the response of us-east has not.
    cluster.kill_nodes(LOST_NODES)
    time.sleep(8)  # The cut connections time out, so that the heal delivers no buffered entry.
    cluster.inject_fault("heal")
    cluster.replace_nodes(LOST_NODES)
    printed_count = sum(map(int, re.findall(r"kept only in part: (\d+)", cluster.recover_region("eu-west").stdout)))
    log_message("rows in east:", cluster.run_query(1, "SELECT count(*) FROM east")[0][0])
    partial_count = cluster.run_query(1, "SELECT count(*) FROM b WHERE id NOT IN (SELECT id FROM a)")[0][0]
    return f"{partial_count} transactions are kept in part; the command counted {printed_count}" if partial_count else None


run_reproduction(run_scenario)
