#!/usr/bin/python3
"""A cursor whose query takes advisory locks continues at a newer snapshot after another query of its transaction.

CONTROL=1 omits that query.
"""

from cluster_support import IS_CONTROL, run_reproduction


def check_bug(cluster):
    reader, writer = cluster.connect("us-east"), cluster.connect("us-east")
    writer.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (9000, 0)")
    reader.execute("""BEGIN; DECLARE c CURSOR FOR
        SELECT (SELECT v FROM t WHERE k = n), pg_try_advisory_xact_lock(1) FROM generate_series(1, 9000) n; FETCH c""")
    writer.execute("UPDATE t SET v = 1")
    if not IS_CONTROL:
        reader.execute("SELECT 1")
    reader.execute("MOVE 8998 c")
    value = reader.execute("FETCH c").fetchone()[0]
    print(f"last row: expected 0, actual {value}")
    return value != 0


run_reproduction(check_bug)
