#!/usr/bin/python3
"""The first insert of a serial key fails in a healthy region while another is cut off."""
from cluster import *


def detect_bug():
    connection = connect_node(1, f"CREATE TABLE orders (id serial PRIMARY KEY, region text DEFAULT gateway_region()) {BY_ROW}")
    inject_fault("isolate", "eu-west")
    time.sleep(5)
    return run_sql(connection, "INSERT INTO orders DEFAULT VALUES").code == "58R01"


run_test(detect_bug, region_count=3)
