#!/usr/bin/python3
# Depends on timing.
"""A recovery rolls a region back before a direct commit that only read, unchanged, a row of another lost region.

The commit is complete without that region's part. The rollback discards it and the region's later commits.

CONTROL=1 omits the read.
"""
import time

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

# Three surviving regions keep the quorum of the global group, which then needs no recovery.
SURVIVING_REGIONS = ["us-east", "ca-east", "sa-east"]
LOST_REGIONS = ["eu-west", "us-west"]
REGIONS = SURVIVING_REGIONS + LOST_REGIONS
FIVE_REGIONS = {
    "regions": REGIONS,
    "rtt_ms": {region: dict.fromkeys(REGIONS[index + 1:], 40) for index, region in enumerate(REGIONS[:-1])},
}
ORDER_COUNT = 10
COUNT_ORDERS = "SELECT count(*) FROM orders"


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(FIVE_REGIONS, nodes_per_region=1)
    cluster.run_query(1, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west')")
    cluster.run_query(1, "CREATE TABLE users (id int PRIMARY KEY) WITH (home_region = 'us-west')")
    cluster.run_query(1, "INSERT INTO users VALUES (1)")
    time.sleep(4)
    connection = cluster.open_connection(4)
    connection.execute("SET direct_commit = on")
    with connection.transaction():
        if not IS_CONTROL:
            connection.execute("SELECT id FROM users WHERE id = 1")
        connection.execute("INSERT INTO orders VALUES (1)")
        for region in SURVIVING_REGIONS:
            cluster.inject_fault("partition", "us-west", region)
    for order_id in range(2, ORDER_COUNT + 1):
        connection.execute("INSERT INTO orders VALUES (%s)", [order_id])
    time.sleep(0.3)  # Once the cut is detected, eu-west would relay the log of users around the cut.
    cluster.kill_nodes([4, 5])
    time.sleep(8)  # The cut connections time out, so that the heal delivers no buffered entry.
    cluster.inject_fault("heal")
    cluster.replace_nodes([4, 5])
    for region in LOST_REGIONS:
        cluster.recover_region(region)
    row_count = wait_until(lambda: cluster.run_query(1, COUNT_ORDERS), 30, COUNT_ORDERS)[0][0]
    log_message(f"orders: {row_count}")
    return f"orders has {row_count} of {ORDER_COUNT} acknowledged rows" if row_count != ORDER_COUNT else None


run_reproduction(run_scenario)
