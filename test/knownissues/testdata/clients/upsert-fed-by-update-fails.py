#!/usr/bin/python3
"""An upsert gets 21000 for a row that the WITH update which feeds it would reach later. PostgreSQL 15 succeeds.

CONTROL=1 upserts only rows that the update does not change.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0), (2, 0)")
    result = run_query(connection, f"""
        WITH updated AS (UPDATE counters SET n = 1 WHERE id <= {1 if IS_CONTROL else 2} RETURNING id)
        INSERT INTO counters SELECT id + 1, 2 FROM updated ON CONFLICT (id) DO UPDATE SET n = excluded.n""")
    print(f"expected INSERT 0 1, actual {result}")
    return is_error(result, "21000")


run_reproduction(check_bug)
