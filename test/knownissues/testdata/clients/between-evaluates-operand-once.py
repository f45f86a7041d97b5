#!/usr/bin/python3
"""BETWEEN evaluates a volatile operand once. PostgreSQL 15 evaluates it for each bound.

CONTROL=1 writes the two comparisons.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE SEQUENCE s")
    condition = "nextval('s') >= 1 AND nextval('s') <= 1" if IS_CONTROL else "nextval('s') BETWEEN 1 AND 1"
    rows = connection.execute(f"SELECT {condition}, currval('s')").fetchall()
    expected = [(False, 2)]
    print(f"expected {expected}, actual {rows}")
    return rows != expected


run_reproduction(check_bug)
