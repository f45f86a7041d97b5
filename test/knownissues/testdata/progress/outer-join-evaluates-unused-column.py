#!/usr/bin/python3
"""A subquery on the nullable side of a join computes a column that CASE excludes."""
from cluster import *


def detect_bug():
    connection = connect_node(1, "CREATE TABLE lines (id int PRIMARY KEY, quantity int)", "INSERT INTO lines VALUES (1, 0)")
    return run_sql(connection, """SELECT CASE WHEN s.quantity <> 0 THEN share END
        FROM lines LEFT JOIN (SELECT id, quantity, 1 / quantity AS share FROM lines) s USING (id)""").code == "22012"


run_test(detect_bug, region_count=1)
