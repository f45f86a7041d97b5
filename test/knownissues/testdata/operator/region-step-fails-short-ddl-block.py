#!/usr/bin/python3
"""One step of `region add` fails an open block with DDL, where P148 allows only two steps to. CONTROL=1 adds none."""

import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_reproduction, wait_until

STATE_QUERY = "SELECT state FROM regionsql.regions WHERE region = 'us-west'"


def reproduce(binary, directory):
    with Cluster(binary, directory) as cluster:
        (node,) = cluster.initialize({"us-east": 1})
        connection = node.connect()
        connection.execute("BEGIN")
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY)")
        if IS_CONTROL:
            time.sleep(2)
        else:
            node.run_sql("SELECT regionsql.add_region('us-west')")
            cluster.add_node("us-west").start()
            wait_until(lambda: node.run_sql(STATE_QUERY) == [("opening",)], 30, "the state opening")
        try:
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return True, f"COMMIT fails with 40001 in the state {node.run_sql(STATE_QUERY)}"
        return False, "the block commits"


run_reproduction(reproduce)
