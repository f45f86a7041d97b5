#!/usr/bin/python3
"""A row with a volatile field is evaluated for an item of IN that a constant field already excludes.

PostgreSQL folds that comparison to false without the call. CONTROL=1 leaves out the excluded item.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE SEQUENCE ids")
    items = "(1, 1), (2, 1)" if IS_CONTROL else "(1, 0), (1, 1)"
    rows = connection.execute(f"SELECT (nextval('ids'), 1) IN ({items})").fetchall()
    print(f"expected [(True,)], actual {rows}")
    return rows != [(True,)]


run_reproduction(check_bug)
