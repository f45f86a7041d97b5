#!/usr/bin/python3
"""LOCK TABLE gets 40001 if a row that its block has read in another table has changed.

CONTROL=1 omits the change.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    reader, writer = cluster.connect("us-east"), cluster.connect("us-east")
    writer.execute("CREATE TABLE other (); CREATE TABLE t (v int); INSERT INTO t VALUES (0)")
    reader.execute("BEGIN; TABLE t")
    if not IS_CONTROL:
        writer.execute("UPDATE t SET v = 1")
    result = run_query(reader, "LOCK other; COMMIT")
    print(f"expected COMMIT, actual {result}")
    return is_error(result, "40001")


run_reproduction(check_bug)
