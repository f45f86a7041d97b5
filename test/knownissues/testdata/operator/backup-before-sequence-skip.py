#!/usr/bin/python3
"""A backup after an interrupted `region recover global` stores sequences that have not skipped their lost values.

CONTROL=1 repeats that command before the backup.
"""

# Depends on timing.

import os
import shutil
import signal
import subprocess
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

DRAW = "SELECT nextval('tickets') FROM generate_series(1, 10)"


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    backup_path = os.path.join(directory, "cluster.backup")
    with Cluster(binary, os.path.join(directory, "recovered")) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east_nodes, west_nodes = nodes[:3], nodes[3:]
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE SEQUENCE tickets")
        time.sleep(4)
        for node in west_nodes:
            node.stop(signal.SIGTERM)
        earlier_values = set(east.run_sql(DRAW))
        for node in east_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        for node in west_nodes:
            node.start()
        time.sleep(3)
        recover = ("region", "recover", "global", "--accept-data-loss", "--url", west.url)
        with subprocess.Popen([binary, *recover], stdout=subprocess.PIPE, text=True) as recovery:
            print(recovery.stdout.readline())
            # The new global log starts just after the final plan. The command then waits for its voters.
            time.sleep(0.2)
            recovery.send_signal(signal.SIGINT)
        if IS_CONTROL:
            cluster.run_command(*recover, check=True)
        cluster.run_command("backup", "--url", west.url, backup_path, check=True, timeout_seconds=30)
    with Cluster(binary, os.path.join(directory, "restored")) as cluster:
        node = cluster.initialize({"us-east": 1, "us-west": 1})[0]
        cluster.run_command("restore", "--url", node.url, backup_path, check=True)
        repeated_count = len(earlier_values & set(node.run_sql(DRAW)))
        return repeated_count > 0, f"the restored cluster repeats {repeated_count} of 10 values"


run_reproduction(reproduce)
