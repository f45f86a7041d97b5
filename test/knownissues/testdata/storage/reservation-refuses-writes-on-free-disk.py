#!/usr/bin/python3
# Depends on timing.
"""After a COPY of compressible rows, all other inserts fail with 53100 while far more than the reserve is free."""
import os
import sys
import time

import psycopg

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, run_reproduction

DISK_MIB, RESERVE_MIB, ROW_COUNT = 1200, 256, 650 * 1024


def reproduce(cluster):
    node = cluster.add_node(flags=["--single-node", "--cache-size=128MiB"])
    node.mount_disk(DISK_MIB)
    cluster.start_nodes()
    connection = node.open_connection()
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, body bytea); CREATE TABLE orders (id int PRIMARY KEY)")
    batch_row_count = 2048 if IS_CONTROL else ROW_COUNT
    for first_id in range(0, ROW_COUNT, batch_row_count):
        with connection.cursor().copy("COPY products FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "bytea"])
            for row_id in range(first_id, first_id + batch_row_count):
                copy.write_row((row_id, os.urandom(64) * 16))
    refusal_count = 0
    for order_id in range(100):
        time.sleep(0.1)
        try:
            connection.execute(f"INSERT INTO orders VALUES ({order_id})")
        except psycopg.errors.DiskFull:
            refusal_count += node.get_free_mib() > 1.5 * RESERVE_MIB
    return refusal_count > 20, (f"{refusal_count} of 100 inserts got 53100 with over 1.5 times the reserve free; "
                                f"{node.get_free_mib()} of {DISK_MIB} MiB are free")


run_reproduction(reproduce)
