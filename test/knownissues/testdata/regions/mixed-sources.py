#!/usr/bin/python3
"""Tables from a read replica and from an older backup are inconsistent after a recovery.

CONTROL=1 takes the backup after the sale.
"""
import time

from cluster_helper import IS_CONTROL, run_reproduction


def run_scenario(cluster):
    cluster.start_nodes()
    backup_path = cluster.directory + "/shop.backup"
    cluster.run_query(1, "CREATE TABLE stock (available int) WITH (home_region = 'eu-west', read_replicas = 0)")
    cluster.run_query(1, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west')")
    cluster.run_query(7, "INSERT INTO stock VALUES (1)")
    if not IS_CONTROL:
        cluster.run_operator_command(1, "backup", backup_path)
    cluster.run_query(7, "UPDATE stock SET available = available - 1; INSERT INTO orders VALUES (1)")
    if IS_CONTROL:
        cluster.run_operator_command(1, "backup", backup_path)
    time.sleep(3)
    cluster.replace_nodes([7, 8, 9])
    cluster.recover_region("eu-west", "--backup", backup_path)
    available_count, order_count = cluster.run_query(1, "SELECT available, (SELECT count(*) FROM orders) FROM stock")[0]
    if available_count + order_count != 1:
        return f"of 1 item, {order_count} is sold and {available_count} is still available"


run_reproduction(run_scenario)
