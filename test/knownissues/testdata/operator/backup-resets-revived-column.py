#!/usr/bin/python3
"""After a global recovery has lost `DROP COLUMN`, a backup replaces the values that the copy has in that column.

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
        east.run_sql("CREATE TABLE accounts (id int PRIMARY KEY, email text)")
        east.run_sql("ALTER TABLE accounts ADD credit_limit int DEFAULT 1000")
        east.run_sql("INSERT INTO accounts VALUES (1, 'a@example.com', 0)")
        time.sleep(4)
        if not IS_CONTROL:
            for node in west_nodes:
                node.stop(signal.SIGTERM)
        east.run_sql("ALTER TABLE accounts DROP email, DROP credit_limit")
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
        (row,) = west.run_sql("SELECT * FROM accounts")
        is_wrong = row not in [(1,), (1, "a@example.com", 0)] and "credit_limit" not in output
        return is_wrong, f"the row (1, 'a@example.com', 0) is read as {row}"


run_reproduction(reproduce)
