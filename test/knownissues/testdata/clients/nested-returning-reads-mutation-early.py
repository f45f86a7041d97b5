#!/usr/bin/python3
"""A WITH mutation that only the RETURNING list of another WITH mutation reads changes a row before that one does.

CONTROL=1 does not read it.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE t (v int); INSERT INTO t VALUES (0)")
    output = "v" if IS_CONTROL else "(SELECT v FROM a)"
    connection.execute(f"WITH a AS (UPDATE t SET v = 1 RETURNING v), b AS (UPDATE t SET v = 9 RETURNING {output}) TABLE b")
    rows = run_query(connection, "TABLE t")
    print(f"expected [(9,)], actual {rows}")
    return rows != [(9,)]


run_reproduction(check_bug)
