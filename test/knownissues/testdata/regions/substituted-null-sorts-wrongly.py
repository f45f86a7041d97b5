#!/usr/bin/python3
"""A recovery stores NULL in a NOT NULL column, and ORDER BY through an index then ignores NULLS LAST.

CONTROL=1 makes the column nullable. Imports regions/cluster_helper.py.
"""
import time

from cluster_helper import IS_CONTROL, TWO_REGIONS, log_message, run_reproduction


def run_scenario(cluster):
    cluster.start_nodes(TWO_REGIONS, node_flags=["--no-balancing"])
    connection = cluster.open_connection(4)
    connection.execute(f"CREATE TABLE items (id int PRIMARY KEY, price text {'' if IS_CONTROL else 'NOT NULL'}) "
                       "WITH (home_region = 'eu-west'); CREATE INDEX ON items (price)")
    connection.execute("INSERT INTO items VALUES (1, '1'), (2, 'x'), (3, '3')")
    time.sleep(3)
    cluster.inject_fault("isolate-node", *cluster.list_read_replicas("items"))
    time.sleep(4)
    connection.execute("UPDATE items SET price = '2' WHERE id = 2")
    connection.execute("ALTER TABLE items ALTER price TYPE int USING price::int")
    cluster.kill_nodes([4, 5, 6])
    cluster.inject_fault("heal")
    cluster.replace_nodes([4, 5, 6])
    cluster.recover_region("eu-west")
    prices = cluster.run_query(4, "SELECT price FROM items ORDER BY price DESC NULLS LAST")
    log_message(prices)
    if prices[0] != (3,):
        return f"ORDER BY price DESC NULLS LAST returned {prices}"


run_reproduction(run_scenario)
