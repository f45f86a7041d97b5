#!/usr/bin/python3
"""Equal constraints of CREATE TABLE are not merged, and expression indexes get other names than in PostgreSQL.

CONTROL=1 uses one constraint and a plain index.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    duplicate, key = ("", "b") if IS_CONTROL else ("UNIQUE", "(b::text)")
    connection.execute(f"CREATE TABLE t (a int {duplicate}, b int, CONSTRAINT u UNIQUE (a)); CREATE INDEX ON t ({key})")
    results = [run_query(connection, "DROP INDEX t_b_idx"),
               run_query(connection, "ALTER TABLE t DROP CONSTRAINT u; INSERT INTO t VALUES (1), (1)")]
    print(f"expected no error, actual {results}")
    return any(is_error(result) for result in results)


run_reproduction(check_bug)
