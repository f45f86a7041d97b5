#!/usr/bin/python3
"""After a recovery of the global group, a sequence repeats values if the lost entries had reserved more than the recovery skips.

CONTROL=1 keeps the survivor running, so that it has the reservation.
"""

import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

INSERT = "INSERT INTO invoices (amount) SELECT generate_series(1, 3000)"


def reproduce(binary, directory):
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east_nodes, west_nodes = nodes[:3], nodes[3:]
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE TABLE invoices (number smallserial, amount int)")
        time.sleep(4)
        if not IS_CONTROL:
            for node in west_nodes:
                node.stop(signal.SIGTERM)
        east.run_sql(INSERT)
        cluster.run_command("backup", "--url", east.url, "--exclude-region", "us-west", f"{directory}/east.backup", check=True)
        time.sleep(1)
        for node in east_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        if not IS_CONTROL:
            for node in west_nodes:
                node.start()
            time.sleep(3)
        recover = ("region", "recover", "--accept-data-loss", "--url", west.url)
        print(cluster.run_command(*recover, "global", check=True).stdout)
        for node in east_nodes:
            node.start()
        print(cluster.run_command(*recover, "us-east", "--backup", f"{directory}/east.backup", check=True).stdout)
        west.run_sql(INSERT)
        ((row_count, number_count),) = west.run_sql("SELECT count(*), count(DISTINCT number) FROM invoices")
        return row_count != number_count, f"{row_count} invoices have {number_count} distinct serial numbers"


run_reproduction(reproduce)
