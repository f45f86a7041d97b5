#!/usr/bin/python3
"""A statement searches its new children for a constant and deletes the parent of a later one. PostgreSQL reports 23503.

CONTROL=1 searches for that later child.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE);
        INSERT INTO parents VALUES (1), (2)""")
    result = run_query(connection, f"""
        WITH added AS (INSERT INTO children VALUES (1), (2) RETURNING parent_id)
        DELETE FROM parents WHERE id = 2 AND {2 if IS_CONTROL else 1} IN (TABLE added)""")
    print(f"expected 23503, actual {result}")
    if is_error(result) and not is_error(result, "23503"):
        raise RuntimeError(f"unexpected error: {result}")
    return not is_error(result)


run_reproduction(check_bug)
