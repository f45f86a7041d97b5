#!/usr/bin/python3
"""An insert reads the first row of a DELETE and references the second. PostgreSQL reports 23503; here the child is deleted.

CONTROL=1 references the first row.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE);
        INSERT INTO parents VALUES (4), (5)""")
    result = run_query(connection, f"""
        WITH removed AS (DELETE FROM parents RETURNING id)
        INSERT INTO children SELECT {4 if IS_CONTROL else 5} FROM removed WHERE id = 4""")
    print(f"expected {'INSERT 0 1' if IS_CONTROL else '23503'}, actual {result}")
    if is_error(result) and not is_error(result, "23503"):
        raise RuntimeError(f"unexpected error: {result}")
    return is_error(result) == IS_CONTROL


run_reproduction(check_bug)
