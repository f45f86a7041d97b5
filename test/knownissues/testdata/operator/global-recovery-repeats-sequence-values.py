#!/usr/bin/python3
"""After a recovery of the global group, a sequence repeats values if the lost entries had reserved more than the recovery skips.

CONTROL=1 keeps the survivor running, so that it has the reservation.
"""

import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

DRAW = "SELECT nextval('tickets') FROM generate_series(1, 3000)"


def reproduce(binary, directory):
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east_nodes, west_nodes = nodes[:3], nodes[3:]
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE SEQUENCE tickets AS smallint")
        time.sleep(4)
        if not IS_CONTROL:
            for node in west_nodes:
                node.stop(signal.SIGTERM)
        earlier_values = east.run_sql(DRAW)
        time.sleep(1)
        for node in east_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        if not IS_CONTROL:
            for node in west_nodes:
                node.start()
            time.sleep(3)
        recover = ("region", "recover", "--accept-data-loss", "--url", west.url)
        print(cluster.run_command(*recover, "global", "--destroyed", "us-east", check=True).stdout)
        repeated_count = len(set(earlier_values) & set(west.run_sql(DRAW)))
        return repeated_count > 0, f"{repeated_count} of 3000 values are repeated"


run_reproduction(reproduce)
