#!/usr/bin/python3
# Depends on timing.
"""The first recovery of two lost regions does not count the commits of the global log that the other region's copies lack.

CONTROL=1 uses direct commits, which it counts.
"""
import contextlib
import itertools
import re
import threading
import time
from collections.abc import Iterator

import psycopg

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

# Three surviving regions keep the quorum of the global group, which then needs no recovery.
SURVIVING_REGIONS = ["us-east", "ca-east", "sa-east"]
LOST_REGIONS = ["eu-west", "us-west"]
REGIONS = SURVIVING_REGIONS + LOST_REGIONS
FIVE_REGIONS = {
    "regions": REGIONS,
    "rtt_ms": {region: dict.fromkeys(REGIONS[index + 1:], 60) for index, region in enumerate(REGIONS[:-1])},
}
COUNT_PARTIAL = "SELECT count(*) FROM orders FULL JOIN payments USING (id) WHERE orders.id IS NULL OR payments.id IS NULL"


def insert_rows(connection: psycopg.Connection, ids: Iterator[int], stop: threading.Event) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute(f"SET direct_commit = {'on' if IS_CONTROL else 'off'}")
        while not stop.is_set():
            row_id = next(ids)
            connection.execute(f"INSERT INTO orders VALUES ({row_id}); INSERT INTO payments VALUES ({row_id})")


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(FIVE_REGIONS, nodes_per_region=1)
    cluster.run_query(1, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west')")
    cluster.run_query(1, "CREATE TABLE payments (id int PRIMARY KEY) WITH (home_region = 'us-west')")
    time.sleep(4)
    ids, stop = itertools.count(), threading.Event()
    for node_id in [1, 2, 3, 4, 5] * 8:
        threading.Thread(target=insert_rows, args=[cluster.open_connection(node_id), ids, stop], daemon=True).start()
        time.sleep(0.03)
    time.sleep(1)
    for region in SURVIVING_REGIONS:
        cluster.inject_fault("partition", "us-west", region)
    time.sleep(0.4)  # Once the cut is detected, eu-west would relay the log of payments around the cut.
    cluster.kill_nodes([4, 5])
    stop.set()
    time.sleep(8)  # The cut connections time out, so that the heal delivers no buffered entry.
    cluster.inject_fault("heal")
    cluster.replace_nodes([4, 5])
    first_counts, second_counts = (re.findall(r"kept only in part: (\w+)", cluster.recover_region(region).stdout)
                                   for region in LOST_REGIONS)
    ((partial_count,),) = wait_until(lambda: cluster.run_query(1, COUNT_PARTIAL), 30, COUNT_PARTIAL)
    summary = f"{partial_count=}, {first_counts=}, {second_counts=}"
    log_message(summary)
    return summary if partial_count > 0 and not first_counts else None


run_reproduction(run_scenario)
