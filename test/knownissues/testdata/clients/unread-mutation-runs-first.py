#!/usr/bin/python3
"""A data-modifying WITH query that nothing reads runs before the main statement, and in PostgreSQL after it.

CONTROL=1 runs the same two statements one after the other.
"""

from cluster_support import IS_CONTROL, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE tags (name text PRIMARY KEY); INSERT INTO tags VALUES ('a'), ('b')")
    insertion, deletion = "INSERT INTO tags VALUES ('b'), ('c') ON CONFLICT DO NOTHING", "DELETE FROM tags"
    connection.execute(f"{deletion}; {insertion}" if IS_CONTROL else f"WITH added AS ({insertion}) {deletion}")
    rows = connection.execute("SELECT name FROM tags ORDER BY name").fetchall()
    print(f"expected b and c, actual {rows}")
    return rows != [("b",), ("c",)]


run_reproduction(check_bug)
