#!/usr/bin/python3
"""After a global recovery has lost `ALTER TYPE bigint`, rows from a backup exceed their column, and are not listed.

CONTROL=1 keeps the survivors running, so that the schema change survives.
"""

import os
import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    backup_path = os.path.join(directory, "cluster.backup")
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east_nodes, west_nodes = nodes[:3], nodes[3:]
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        time.sleep(4)
        if not IS_CONTROL:
            for node in west_nodes:
                node.stop(signal.SIGTERM)
        east.run_sql("ALTER TABLE accounts ALTER balance TYPE bigint")
        east.run_sql("INSERT INTO accounts VALUES (1, 5000000000)")
        cluster.run_command("backup", "--url", east.url, backup_path, check=True)
        for node in east_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        if not IS_CONTROL:
            for node in west_nodes:
                node.start()
            time.sleep(3)
        recover = ("region", "recover", "--accept-data-loss", "--url", west.url)
        cluster.run_command(*recover, "global", check=True)
        for node in east_nodes:
            os.remove(node.log_path)
            node.start()
        wait_until(lambda: all("msg=serving" in node.read_log() for node in east_nodes), 60, "SQL on the replacements")
        output = cluster.run_command(*recover, "us-east", "--backup", backup_path, check=True).stdout
        print(output)
        with west.connect() as connection:
            ((balance,),) = connection.execute("SELECT balance FROM accounts", binary=True).fetchall()
        is_listed = "Row (1) of" in output
        return balance != 5000000000 and not is_listed, f"the balance 5000000000 is read as {balance}"


run_reproduction(reproduce)
