#!/usr/bin/python3
"""After an import of explicit keys, the first serial insert fails in a healthy region while another is cut off."""
from cluster import *


def detect_bug():
    connection = connect_node(1, f"CREATE TABLE orders (id serial PRIMARY KEY, region text DEFAULT gateway_region()) {BY_ROW}")
    connection.execute("INSERT INTO orders VALUES (1); SELECT setval('orders_id_seq', 1)")
    inject_fault("isolate", "eu-west")
    time.sleep(5)
    return run_sql(connection, "INSERT INTO orders DEFAULT VALUES").code == "58R01"


run_test(detect_bug, region_count=3)
