#!/usr/bin/python3
"""After MAXVALUE is lowered into the values that one node has reserved, another node gets 2200H."""
from cluster import *


def detect_bug():
    connect_node(1, "CREATE SEQUENCE tickets", "SELECT nextval('tickets')", "ALTER SEQUENCE tickets MAXVALUE 10")
    return run_sql(connect_node(2), "SELECT nextval('tickets')").code == "2200H"


run_test(detect_bug, region_count=1)
