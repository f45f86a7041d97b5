#!/usr/bin/python3
"""ADD COLUMN invalidates a view with FOR UPDATE OF t that reads tables named t from two schemas.

CONTROL=1 omits OF t.
"""

from cluster_support import IS_CONTROL, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    locking_clause = "FOR UPDATE" if IS_CONTROL else "FOR UPDATE OF t"
    connection.execute("CREATE SCHEMA archive; CREATE TABLE archive.t (id int); CREATE TABLE t (id int)")
    connection.execute("INSERT INTO t VALUES (1)")
    connection.execute(f"CREATE VIEW v AS SELECT id FROM t WHERE id NOT IN (SELECT id FROM archive.t) {locking_clause}")
    connection.execute("ALTER TABLE t ADD note text")
    expected, actual = [(1,)], run_query(connection, "TABLE v")
    print(f"expected {expected}, actual {actual}")
    return actual != expected


run_reproduction(check_bug)
