#!/usr/bin/python3
"""A recovery keeps transactions in part if the read replica of a new group was paused since the group's creation.

CONTROL=1 pauses no node.
"""

# Depends on timing.

import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

HOLDERS_QUERY = "SELECT read_replicas FROM regionsql.ranges WHERE table_name = %s"


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"east": 3, "west": 1})
        west = nodes[3]
        west.run_sql("CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'west', read_replicas = 2)")
        time.sleep(3)
        paused_id, gateway_id = west.run_sql(HOLDERS_QUERY, ["debits"])[0][0]
        paused, gateway = nodes[paused_id - 1], nodes[gateway_id - 1]
        if not IS_CONTROL:
            paused.process.send_signal(signal.SIGSTOP)
        # Another value of read_replicas needs a new group.
        west.run_sql("CREATE TABLE credits (id int PRIMARY KEY) WITH (home_region = 'west')")
        for row_id in range(20):
            west.run_sql(f"INSERT INTO debits VALUES ({row_id}); INSERT INTO credits VALUES ({row_id})")
        time.sleep(1)
        west.stop()
        shutil.rmtree(west.data_directory)
        paused.process.send_signal(signal.SIGCONT)
        west.start()
        time.sleep(4)
        print(cluster.run_command("region", "recover", "west", "--accept-data-loss", "--url", gateway.url, check=True).stdout)
        ((debit_count, credit_count),) = gateway.run_sql(
            "SELECT (SELECT count(*) FROM debits), (SELECT count(*) FROM credits)")
        return debit_count != credit_count, f"20 transfers have left {debit_count} debits and {credit_count} credits"


run_reproduction(reproduce)
