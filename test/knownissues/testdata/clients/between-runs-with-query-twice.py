#!/usr/bin/python3
"""A volatile WITH query runs once for each comparison of the BETWEEN or IN whose operand is its only reference.

PostgreSQL runs it once. CONTROL=1 spells the comparisons with >= and <=.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE SEQUENCE tickets; CREATE TABLE prizes (low int PRIMARY KEY, high int);
        INSERT INTO prizes VALUES (1, 1), (2, 2), (3, 3)""")
    operand = "(SELECT ticket FROM draw)"
    condition = f"{operand} >= low AND {operand} <= high" if IS_CONTROL else f"{operand} BETWEEN low AND high"
    rows = connection.execute(f"""
        WITH draw AS (SELECT nextval('tickets') AS ticket) SELECT low FROM prizes WHERE {condition} ORDER BY low""").fetchall()
    print(f"expected [(1,)], actual {rows}")
    return rows != [(1,)]


run_reproduction(check_bug)
