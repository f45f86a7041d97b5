#!/usr/bin/python3
"""A regclass[] literal in a view makes DROP TABLE fail, which PostgreSQL allows."""
from cluster import *


def detect_bug():
    connection = connect_node(1, "CREATE TABLE notes (id int)", "CREATE VIEW watched AS SELECT '{notes}'::regclass[] AS tables")
    return run_sql(connection, "DROP TABLE notes").code == "2BP01"


run_test(detect_bug, region_count=1)
