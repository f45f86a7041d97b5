#!/usr/bin/python3
# Depends on timing.
"""A recovery keeps transactions in part if a group's only read replica crashed seconds before the loss.

CONTROL=1 stops that node cleanly instead.
"""
import signal
import threading
import time

from cluster_helper import IS_CONTROL, TWO_REGIONS, log_message, run_reproduction, wait_until


def run_scenario(cluster):
    cluster.start_nodes(TWO_REGIONS, node_flags=["--no-balancing"])
    cluster.run_query(1, "CREATE TABLE a (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE b (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(4, "INSERT INTO a VALUES (-1); INSERT INTO b VALUES (-1)")
    cluster.run_query(1, "SELECT regionsql.move_range('b', 0)")
    wait_until(lambda: cluster.list_read_replicas("a") != cluster.list_read_replicas("b"), 30, "another node for b")
    time.sleep(4)
    (stopped_id,) = cluster.list_read_replicas("a")
    # The clean stop saves a first state of the replica.
    cluster.signal_nodes([stopped_id], signal.SIGTERM)
    wait_until(lambda: not cluster.is_running(stopped_id), 40, "the clean stop")
    cluster.inject_fault("restart", stopped_id)
    cluster.wait_for_nodes([stopped_id])
    connection, stop_event = cluster.open_connection(4), threading.Event()

    def insert_rows():
        for row_id in range(100000):
            connection.execute(f"INSERT INTO a VALUES ({row_id}); INSERT INTO b VALUES ({row_id})")
            if stop_event.wait(0.02):
                return

    writer = threading.Thread(target=insert_rows)
    writer.start()
    time.sleep(8)
    cluster.signal_nodes([stopped_id], signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    wait_until(lambda: not cluster.is_running(stopped_id), 40, "the end of the process")
    time.sleep(7)
    stop_event.set()
    writer.join()
    cluster.kill_nodes([4, 5, 6])
    cluster.inject_fault("restart", stopped_id)
    cluster.replace_nodes([4, 5, 6])
    cluster.recover_region("eu-west")
    ((a_count, b_count),) = cluster.run_query(4, "SELECT (SELECT count(*) FROM a), count(*) FROM b")
    log_message("recovered:", a_count, b_count)
    if a_count != b_count:
        return f"each transaction wrote both tables, but a has {a_count} rows and b has {b_count}"


run_reproduction(run_scenario)
