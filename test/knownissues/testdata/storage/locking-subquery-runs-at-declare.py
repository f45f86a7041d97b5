#!/usr/bin/python3
"""A cursor does not skip rows changed before its first fetch, if its locking subquery is under ARRAY or an aggregate.

CONTROL=1 deletes the rows before DECLARE. Imports storage/cluster_helper.py."""
from cluster_helper import IS_CONTROL, run_reproduction

SUBQUERY = "(SELECT k FROM t ORDER BY k LIMIT 2 FOR UPDATE SKIP LOCKED)"
EXPECTED_ROWS = {f"SELECT k FROM t WHERE k = ANY (ARRAY{SUBQUERY}) ORDER BY k": [(3,), (4,)],
                 f"SELECT sum(k) FROM {SUBQUERY} s": [(7,)]}


def reproduce(cluster):
    node = cluster.add_node(flags=["--single-node"])
    cluster.start_nodes()
    connection, difference_count = node.open_connection(), 0
    connection.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 10)")
    for query, expected in EXPECTED_ROWS.items():
        statements = [f"DECLARE c CURSOR FOR {query}", "DELETE FROM t WHERE k < 3"]
        for statement in ["BEGIN", *(reversed(statements) if IS_CONTROL else statements)]:
            connection.execute(statement)
        rows = connection.execute("FETCH ALL c").fetchall()
        connection.execute("ROLLBACK")
        print(f"{query}: {rows}, expected {expected}")
        difference_count += rows != expected
    return difference_count > 0, f"{difference_count} cursors returned deleted rows"


run_reproduction(reproduce)
