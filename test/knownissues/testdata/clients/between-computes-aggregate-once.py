#!/usr/bin/python3
"""BETWEEN computes an aggregate with a volatile argument once. PostgreSQL 15 computes it for each comparison.

CONTROL=1 spells the comparisons with >= and <=.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE SEQUENCE tickets")
    operand = "max(nextval('tickets'))"
    condition = f"{operand} >= 1 AND {operand} <= 1" if IS_CONTROL else f"{operand} BETWEEN 1 AND 1"
    rows = connection.execute(f"SELECT {condition}").fetchall()
    print(f"expected [(False,)], actual {rows}")
    return rows != [(False,)]


run_reproduction(check_bug)
