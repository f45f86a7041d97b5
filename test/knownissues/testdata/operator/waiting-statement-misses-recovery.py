#!/usr/bin/python3
"""A statement that waits for a lost region fails with 58R01 at its timeout, although the region was recovered before.

CONTROL=1 starts the statement after the recovery.
"""

# Depends on timing.

import concurrent.futures
import shutil
import time

import psycopg

from cluster import IS_CONTROL, Cluster, Node, run_reproduction

TIMEOUT_SECONDS = 22
MIN_AVAILABLE_SECONDS = 5


def read_stock(node: Node) -> psycopg.Error | None:
    with node.connect() as connection:
        connection.execute(f"SET unavailable_timeout = '{TIMEOUT_SECONDS}s'")
        try:
            connection.execute("SELECT * FROM stock")
        except psycopg.Error as error:
            return error
    return None


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        nodes = cluster.initialize({"east": 3, "west": 1})
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE TABLE stock (id int PRIMARY KEY) WITH (home_region = 'west')")
        time.sleep(1)
        west.stop()
        shutil.rmtree(west.data_directory)
        west.start()
        time.sleep(2)
        reader = None if IS_CONTROL else executor.submit(read_stock, east)
        cluster.run_command("region", "recover", "west", "--accept-data-loss", "--url", east.url, check=True)
        east.run_sql("SELECT * FROM stock")
        available_at = time.monotonic()
        error = reader.result() if reader else read_stock(east)
        available_seconds = time.monotonic() - available_at
        is_false_error = error is not None and error.sqlstate == "58R01" and available_seconds > MIN_AVAILABLE_SECONDS
        return is_false_error, f"the query ended {available_seconds:.0f} s after the recovery, with the error {error!r}"


run_reproduction(reproduce)
