#!/usr/bin/python3
"""A statement inserts many children and deletes the parent of the last. It succeeds where PostgreSQL reports 23503.

Their keys exceed half of its memory budget. CONTROL=1 inserts 100 children.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

CHILD_COUNT = 100 if IS_CONTROL else 20_000


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE)""")
    connection.execute(f"INSERT INTO parents SELECT generate_series(1, {CHILD_COUNT})")
    connection.execute("ALTER ROLE root SET statement_memory_limit = '4MB'")
    # The aggregate makes PostgreSQL insert every child before it deletes the last child's parent.
    result = run_query(cluster.connect("us-east"), f"""
        WITH added AS (INSERT INTO children SELECT generate_series(1, {CHILD_COUNT}) RETURNING parent_id)
        DELETE FROM parents WHERE id = (SELECT max(parent_id) FROM added)""")
    print(f"expected 23503, actual {result}")
    if is_error(result) and not is_error(result, "23503"):
        raise RuntimeError(f"unexpected error: {result}")
    return not is_error(result)


run_reproduction(check_bug)
