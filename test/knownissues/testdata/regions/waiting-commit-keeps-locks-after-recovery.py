#!/usr/bin/python3
# Depends on timing.
"""A direct commit that waits for a lost region keeps its row lock in a healthy region after the recovery, until its timeout.

CONTROL=1 gives the commit the default unavailable_timeout of 5 s.
"""
import signal
import threading
import time

import psycopg

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

LOCK_TIMEOUT = "5s"


def run_commit(connection: psycopg.Connection) -> None:
    try:
        log_message(connection.execute("COMMIT").statusmessage)
    except psycopg.Error as error:
        log_message(f"COMMIT failed with {error.sqlstate}")


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(nodes_per_region=1)
    cluster.run_query(1, "CREATE TABLE healthy (id int PRIMARY KEY, n int) WITH (home_region = 'us-east')")
    cluster.run_query(1, "CREATE TABLE lost (id int PRIMARY KEY, n int) WITH (home_region = 'eu-west')")
    cluster.run_query(1, "INSERT INTO healthy VALUES (1, 0)")
    time.sleep(4)
    connection = cluster.open_connection(1)
    connection.execute(f"SET unavailable_timeout = '{5 if IS_CONTROL else 90}s'")
    connection.execute("SET direct_commit = on")
    connection.execute("BEGIN; UPDATE healthy SET n = 1 WHERE id = 1; INSERT INTO lost VALUES (1, 1)")
    cluster.signal_nodes([3], signal.SIGSTOP)
    threading.Thread(target=run_commit, args=[connection], daemon=True).start()
    time.sleep(0.5)
    cluster.replace_nodes([3])
    cluster.recover_region("eu-west")
    wait_until(lambda: cluster.run_query(1, "SELECT count(*) FROM lost"), 30, "a read of the recovered region")
    writer = cluster.open_connection(1)
    writer.execute(f"SET lock_timeout = '{LOCK_TIMEOUT}'")
    try:
        writer.execute("UPDATE healthy SET n = 2 WHERE id = 1")
    except psycopg.errors.LockNotAvailable:
        return f"the row of the healthy region is still locked {LOCK_TIMEOUT} after the recovery"
    return None


run_reproduction(run_scenario)
