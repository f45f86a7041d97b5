#!/usr/bin/python3
# Depends on timing.
"""A bulk COPY whose disk reservation is granted still fills the disk, and the node exits."""
import sys
import time

import psycopg

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, describe_error, run_reproduction, wait_until

DISK_MIB, ROW_COUNT = 1800, 600 * 1024


def reproduce(cluster):
    node = cluster.add_node(flags=["--single-node", "--cache-size=128MiB"])
    node.mount_disk(DISK_MIB)
    cluster.start_nodes()
    node.run_sql("CREATE TABLE products (id int PRIMARY KEY, image bytea); CREATE TABLE orders (id int PRIMARY KEY)")
    batch_row_count = 2048 if IS_CONTROL else ROW_COUNT
    try:
        for first_id in range(0, ROW_COUNT, batch_row_count):
            node.copy_random_rows("products", range(first_id, first_id + batch_row_count))
    except psycopg.errors.DiskFull as error:
        print("the load was refused:", describe_error(error))
    report = node.open_connection()
    report.execute("BEGIN READ ONLY")
    report.execute("SELECT id FROM products WHERE id = 1")
    free_samples = []

    def insert_and_check_exit():
        free_samples.append(node.get_free_mib())
        return not node.is_running() or node.run_sql(f"INSERT INTO orders VALUES ({len(free_samples)})") != 1

    if not wait_until(insert_and_check_exit, 65, 0.1):
        return False, f"the node runs; its disk had at least {min(free_samples)} MiB free"
    print("the node exited:", node.read_log().splitlines()[-1][-100:])
    running_states = []
    for _ in range(2):
        if not node.is_running():
            node.start_process()
        time.sleep(6)
        running_states.append(node.is_running())
    return True, f"the node exited with a full disk; running after each restart: {running_states}"


run_reproduction(reproduce)
