#!/usr/bin/python3
"""LOCK TABLE gets 40001 if a row that its block has read has changed, and an unrelated table has been created.

CONTROL=1 omits the new table.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    reader, writer = cluster.connect("us-east"), cluster.connect("us-east")
    writer.execute("CREATE TABLE other (); CREATE TABLE t (v int); INSERT INTO t VALUES (0)")
    reader.execute("BEGIN; TABLE t")
    writer.execute("UPDATE t SET v = 1")
    if not IS_CONTROL:
        writer.execute("CREATE TABLE unrelated ()")
    result = run_query(reader, "LOCK other; COMMIT")
    print(f"expected COMMIT, actual {result}")
    return is_error(result, "40001")


run_reproduction(check_bug)
