#!/usr/bin/python3
"""A WITH mutation that only RETURNING reads changes a row before the statement does.

CONTROL=1 does not read it.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE t (v int); INSERT INTO t VALUES (0)")
    output = "v" if IS_CONTROL else "(SELECT v FROM a)"
    connection.execute(f"WITH a AS (UPDATE t SET v = 1 RETURNING v) UPDATE t SET v = 9 RETURNING {output}")
    rows = run_query(connection, "TABLE t")
    print(f"expected [(9,)], actual {rows}")
    return rows != [(9,)]


run_reproduction(check_bug)
