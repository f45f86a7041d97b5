#!/usr/bin/python3
"""A rolling restart of a group's voters fails a COPY of the backup that runs through another node.

CONTROL=1 restarts only two of the three.
"""

import os
import signal
import time

import psycopg

from cluster import IS_CONTROL, Cluster, Node, run_reproduction

VOTERS_QUERY = "SELECT voters FROM regionsql.replicas WHERE home_region = 'east' AND role = 'leader'"


def insert_megabytes(node: Node, first_id: int, row_count: int) -> None:
    with node.connect() as connection:
        for row_id in range(first_id, first_id + row_count):
            connection.execute("INSERT INTO files VALUES (%s, %b)", (row_id, os.urandom(1 << 20)))


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"east": 4})
        nodes[0].run_sql("CREATE TABLE files (id int PRIMARY KEY, content bytea)")
        nodes[0].run_sql("CREATE TABLE stock (id int PRIMARY KEY, available int)")
        nodes[0].run_sql("INSERT INTO stock SELECT i, i FROM generate_series(1, 2000) i")
        insert_megabytes(nodes[0], 0, 40)
        ((voter_ids,),) = nodes[0].run_sql(VOTERS_QUERY)
        gateway = next(node for index, node in enumerate(nodes) if index + 1 not in voter_ids)
        with gateway.connect() as connection:
            connection.execute("SET unavailable_timeout = '1min'")  # As `regionsql backup` does.
            try:
                with connection.cursor().copy("COPY regionsql.backup TO STDOUT") as copy:
                    copy.read()
                    time.sleep(5)
                    gateway.run_sql("UPDATE stock SET available = 0")
                    time.sleep(3)
                    insert_megabytes(gateway, 100, 200)  # Truncates the log.
                    time.sleep(5)
                    for voter_id in voter_ids[:2] if IS_CONTROL else voter_ids:
                        voter = nodes[voter_id - 1]
                        voter.stop(signal.SIGTERM)
                        voter.start()
                        voter.wait_until_ready()
                        time.sleep(3)
                    byte_count = sum(len(data) for data in copy)
            except psycopg.errors.SerializationFailure as error:
                return True, f"the backup failed with 40001: {error}"
        return False, f"the backup has {byte_count} bytes"


run_reproduction(reproduce)
