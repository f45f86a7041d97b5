#!/usr/bin/python3
# Depends on timing.
"""A recovery keeps transactions in part if a read replica's node was stopped cleanly a few seconds before the loss.

CONTROL=1 isolates that node instead. Imports regions/cluster_helper.py.
"""
import signal
import threading
import time

from cluster_helper import IS_CONTROL, TWO_REGIONS, log_message, run_reproduction, wait_until


def run_scenario(cluster):
    cluster.start_nodes(TWO_REGIONS, node_flags=["--no-balancing"])
    cluster.run_query(1, "CREATE TABLE a (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1)")
    cluster.run_query(1, "CREATE TABLE b (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)")
    time.sleep(4)
    (stopped_id,) = cluster.list_read_replicas("a")
    connection, stop_event = cluster.open_connection(4), threading.Event()

    def insert_rows():
        for row_id in range(100000):
            connection.execute(f"INSERT INTO a VALUES ({row_id}); INSERT INTO b VALUES ({row_id})")
            if stop_event.wait(0.02):
                return

    writer = threading.Thread(target=insert_rows)
    writer.start()
    time.sleep(8)
    if IS_CONTROL:
        cluster.inject_fault("isolate-node", stopped_id)
    else:
        cluster.signal_nodes([stopped_id], signal.SIGTERM)
        wait_until(lambda: not cluster.is_running(stopped_id), 40, "the clean stop")
    time.sleep(7)
    stop_event.set()
    writer.join()
    log_message("acknowledged:", connection.execute("SELECT count(*) FROM a").fetchone())
    cluster.kill_nodes([4, 5, 6])
    cluster.inject_fault(*(["heal"] if IS_CONTROL else ["restart", stopped_id]))
    cluster.replace_nodes([4, 5, 6])
    cluster.recover_region("eu-west")
    ((a_count, b_count),) = cluster.run_query(4, "SELECT (SELECT count(*) FROM a), count(*) FROM b")
    log_message("recovered:", a_count, b_count)
    if a_count != b_count:
        return f"each transaction wrote both tables, but a has {a_count} rows and b has {b_count}"


run_reproduction(run_scenario)
