#!/usr/bin/python3
"""Each parent cascades to the child that restricts the other. PostgreSQL refuses to delete both."""
from cluster import *


def detect_bug():
    connection = connect_node(1, """CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE, peer int REFERENCES parents ON DELETE RESTRICT)""",
                              "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1, 2), (2, 1)")
    return run_sql(connection, "DELETE FROM parents").code == "ok"


run_test(detect_bug, region_count=1)
