#!/usr/bin/python3
"""A view cannot store pg_catalog.bpchar in a column definition list."""
from cluster import *


def detect_bug():
    return run_sql(connect_node(1), "CREATE VIEW fields AS SELECT * FROM json_to_record('{}') AS r (a pg_catalog.bpchar)").code == "0A000"


run_test(detect_bug, region_count=1)
