#!/usr/bin/python3
"""A recovery rolls back complete commits that only read a group of the same region whose copy lags.

CONTROL=1 omits the reads.
"""

# Depends on timing.

import shutil
import signal
import time

from cluster import IS_CONTROL, Cluster, run_reproduction

HOLDERS_QUERY = "SELECT read_replicas FROM regionsql.ranges WHERE table_name = %s"
ORDER_COUNT = 20


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"east": 3, "west": 1})
        west = nodes[3]
        # Different values of read_replicas need different groups.
        west.run_sql("CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'west', read_replicas = 2)")
        west.run_sql("CREATE TABLE users (id int PRIMARY KEY) WITH (home_region = 'west')")
        west.run_sql("INSERT INTO users VALUES (1)")
        time.sleep(3)
        ((holder_id,),) = west.run_sql(HOLDERS_QUERY, ["users"])[0]
        holder = nodes[holder_id - 1]
        gateway = next(node for node in nodes[:3] if node is not holder)
        holder.stop(signal.SIGTERM)
        read = "" if IS_CONTROL else "SELECT * FROM users WHERE id = 1; "
        for row_id in range(ORDER_COUNT):
            west.run_sql(f"{read}INSERT INTO orders VALUES ({row_id})")
        time.sleep(1)
        west.stop()
        shutil.rmtree(west.data_directory)
        holder.start()
        west.start()
        time.sleep(4)
        print(cluster.run_command("region", "recover", "west", "--accept-data-loss", "--url", gateway.url, check=True).stdout)
        ((row_count,),) = gateway.run_sql("SELECT count(*) FROM orders")
        return row_count != ORDER_COUNT, f"orders has {row_count} of {ORDER_COUNT} acknowledged rows"


run_reproduction(reproduce)
