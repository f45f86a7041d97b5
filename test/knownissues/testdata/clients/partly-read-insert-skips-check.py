#!/usr/bin/python3
"""A statement reads a new child under EXISTS and changes its parent's key. It cascades where PostgreSQL reports 23503.

CONTROL=1 reads all new children.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

CONDITION = "(SELECT count(*) FROM added) > 0" if IS_CONTROL else "EXISTS (TABLE added)"


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent_id int REFERENCES parents ON UPDATE CASCADE);
        INSERT INTO parents VALUES (1), (2)""")
    result = run_query(connection, f"""
        WITH added AS (INSERT INTO children VALUES (1), (2) RETURNING parent_id)
        UPDATE parents SET id = 9 WHERE id = 1 AND {CONDITION}""")
    print(f"expected 23503, actual {result}; children: {run_query(connection, 'SELECT * FROM children ORDER BY 1')}")
    if is_error(result) and not is_error(result, "23503"):
        raise RuntimeError(f"unexpected error: {result}")
    return not is_error(result)


run_reproduction(check_bug)
