#!/usr/bin/python3
"""`region recover global` on a minority that is only cut off splits the cluster until the heal."""
from cluster_helper import run_reproduction, wait_until


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_query(1, "CREATE TABLE prices (price int) WITH (locality = 'global'); INSERT INTO prices VALUES (100)")
    cluster.inject_fault("isolate", "eu-west")
    cluster.run_operator_command(7, "region", "recover", "global", "--destroyed", "us-east,us-west", "--accept-data-loss")
    cluster.run_query(1, "UPDATE prices SET price = 200")
    price = wait_until(lambda: cluster.run_query(7, "SELECT price FROM prices"), 30, "a read in eu-west")[0][0]
    if price != 200:
        return f"during the cut, eu-west reads price {price}, expected 200"


run_reproduction(run_scenario)
