#!/usr/bin/python3
"""A view's regclass literal keeps the OID of an index that was dropped and created again.

CONTROL=1 keeps the index.
"""

from cluster_support import IS_CONTROL, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    change = "SELECT" if IS_CONTROL else "DROP INDEX t_index; CREATE INDEX t_index ON t (id)"
    connection.execute("CREATE TABLE t (id int); CREATE INDEX t_index ON t (id)")
    connection.execute("CREATE VIEW v AS SELECT relname FROM pg_class WHERE oid = 't_index'::regclass")
    run_query(connection, change)  # PostgreSQL refuses the DROP with 2BP01.
    expected, actual = [("t_index",)], run_query(connection, "TABLE v")
    print(f"expected {expected}, actual {actual}")
    return actual != expected


run_reproduction(check_bug)
