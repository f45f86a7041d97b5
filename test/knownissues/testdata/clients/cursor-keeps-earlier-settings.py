#!/usr/bin/python3
"""A cursor computes its first rows under the TimeZone of its DECLARE. PostgreSQL 15 uses that of each FETCH.

CONTROL=1 sets TimeZone before DECLARE.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE events (at timestamptz); INSERT INTO events VALUES ('2024-01-01 20:00+00')")
    statements = ["SET TimeZone = 'Asia/Tokyo'", "DECLARE c CURSOR FOR SELECT at::date::text FROM events"]
    connection.execute("BEGIN; SET TimeZone = 'UTC'")
    for statement in statements if IS_CONTROL else reversed(statements):
        connection.execute(statement)
    rows = connection.execute("FETCH 1 FROM c").fetchall()
    expected = [("2024-01-02",)]
    print(f"expected {expected}, actual {rows}")
    return rows != expected


run_reproduction(check_bug)
