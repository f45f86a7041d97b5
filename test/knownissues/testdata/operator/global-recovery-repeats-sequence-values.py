#!/usr/bin/python3
"""After a recovery of the global group, a sequence repeats values if every survivor had been behind the rest of its region.

CONTROL=1 keeps the survivors running, so that they have the reservation.
"""

import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

DRAW = "SELECT nextval('tickets') FROM generate_series(1, {})"


def reproduce(binary, directory):
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 3})
        lost_nodes, survivors = nodes[:4], nodes[4:]
        east, west = nodes[0], nodes[4]
        east.run_sql("CREATE SEQUENCE tickets AS smallint")
        time.sleep(4)
        if not IS_CONTROL:
            for node in survivors:
                node.stop(signal.SIGTERM)
        earlier_values = east.run_sql(DRAW.format(3000))
        time.sleep(1)
        for node in lost_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        if not IS_CONTROL:
            for node in survivors:
                node.start()
            time.sleep(3)
        recover = ("region", "recover", "--accept-data-loss", "--url", west.url)
        print(cluster.run_command(*recover, "global", "--destroyed", "us-east", check=True).stdout)
        repeated_count = len(set(earlier_values) & set(west.run_sql(DRAW.format(100))))
        return repeated_count > 0, f"{repeated_count} of 100 values are repeated"


run_reproduction(reproduce)
