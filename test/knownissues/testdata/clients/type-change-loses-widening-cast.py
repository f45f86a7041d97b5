#!/usr/bin/python3
"""A type change drops the implicit cast from smallint to integer in a CHECK, which changes its result.

CONTROL=1 keeps an integer type.
"""

from cluster_support import IS_CONTROL, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    new_type = "bigint" if IS_CONTROL else "numeric"
    connection.execute("CREATE TABLE t (a smallint CHECK (coalesce(a, 0) / 2 <= 1))")
    connection.execute(f"ALTER TABLE t ALTER a TYPE {new_type}")
    expected, actual = "INSERT 0 1", run_query(connection, "INSERT INTO t VALUES (3)")
    print(f"expected {expected}, actual {actual}")
    return actual != expected


run_reproduction(check_bug)
