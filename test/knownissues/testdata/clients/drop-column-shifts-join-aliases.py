#!/usr/bin/python3
"""DROP COLUMN of an unused column makes a view with a join's column aliases return other columns.

CONTROL=1 drops no column.
"""

from cluster_support import IS_CONTROL, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE a (unused int, id int, price int); CREATE TABLE b (cost int);
        INSERT INTO a VALUES (0, 1, 2); INSERT INTO b VALUES (3);
        CREATE VIEW v AS SELECT j.id, j.amount FROM (a CROSS JOIN b) j (unused, id, amount)""")
    if not IS_CONTROL:
        connection.execute("ALTER TABLE a DROP unused")
    rows = run_query(connection, "TABLE v")
    print(f"expected [(1, 2)], actual {rows}")
    return rows != [(1, 2)]


run_reproduction(check_bug)
