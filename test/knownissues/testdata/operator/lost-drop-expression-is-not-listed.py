#!/usr/bin/python3
"""After a global recovery has lost `DROP EXPRESSION`, a generated column differs from its expression, and is not listed.

CONTROL=1 keeps the survivors running, so that the schema change survives.
"""

import os
import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction, wait_until

SELECT_IS_GENERATED = "SELECT attgenerated = 's' FROM pg_attribute WHERE attrelid = 'items'::regclass AND attname = 'total'"


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    backup_path = os.path.join(directory, "cluster.backup")
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east_nodes, west_nodes = nodes[:3], nodes[3:]
        east, west = nodes[0], nodes[3]
        east.run_sql("CREATE TABLE items (id int PRIMARY KEY, price int, total int GENERATED ALWAYS AS (price * 2) STORED)")
        # The recovery needs a survivor that has saved the table.
        wait_until(lambda: all(node.run_sql(SELECT_IS_GENERATED) == [(True,)] for node in west_nodes), 30, "the table")
        time.sleep(4)
        if not IS_CONTROL:
            for node in west_nodes:
                node.stop(signal.SIGTERM)
        east.run_sql("ALTER TABLE items ALTER total DROP EXPRESSION")
        east.run_sql("INSERT INTO items VALUES (1, 10, 15)")
        cluster.run_command("backup", "--url", east.url, backup_path, check=True)
        for node in east_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
        if not IS_CONTROL:
            for node in west_nodes:
                node.start()
            time.sleep(3)
        recover = ("region", "recover", "--accept-data-loss", "--url", west.url)
        output = cluster.run_command(*recover, "global", check=True).stdout
        for node in east_nodes:
            os.remove(node.log_path)
            node.start()
        wait_until(lambda: all("msg=serving" in node.read_log() for node in east_nodes), 60, "SQL on the replacements")
        output += cluster.run_command(*recover, "us-east", "--backup", backup_path, check=True).stdout
        print(output)
        ((is_generated,),) = west.run_sql(SELECT_IS_GENERATED)
        ((price, total),) = west.run_sql("SELECT price, total FROM items")
        ((updated_total,),) = west.run_sql("UPDATE items SET price = price RETURNING total")
        is_listed = "Row (1) of" in output
        return (is_generated and total != price * 2 and not is_listed,
                f"{is_generated=}, {price=}, {total=}, {is_listed=}, {updated_total=}")


run_reproduction(reproduce)
