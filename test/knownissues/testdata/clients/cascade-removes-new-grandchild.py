#!/usr/bin/python3
"""A statement inserts a row whose parent its own cascade deletes, and succeeds where PostgreSQL reports 23503.

CONTROL=1 deletes the parent directly.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY REFERENCES a ON DELETE CASCADE);
        CREATE TABLE c (id int REFERENCES b ON DELETE CASCADE); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)""")
    deletion = "DELETE FROM b" if IS_CONTROL else "DELETE FROM a"
    result = run_query(connection, f"WITH added AS (INSERT INTO c VALUES (1) RETURNING id) {deletion} USING added"
                       if IS_CONTROL else f"WITH gone AS ({deletion} RETURNING id) INSERT INTO c TABLE gone")
    print(f"expected 23503, actual {result}")
    return not is_error(result, "23503")


run_reproduction(check_bug)
