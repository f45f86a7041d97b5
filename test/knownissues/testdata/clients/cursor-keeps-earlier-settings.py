#!/usr/bin/python3
"""A cursor computes rows under an earlier TimeZone than PostgreSQL 15, which uses that of their FETCH.

CONTROL=1 sets TimeZone before DECLARE.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE events (at timestamptz); INSERT INTO events VALUES ('2024-01-01 20:00+00')")
    initial_zone = "Asia/Tokyo" if IS_CONTROL else "UTC"
    rows = []
    for statements in (
        "SELECT at::date::text FROM events UNION ALL SELECT at::date::text FROM events; MOVE 1 c",
        "SELECT at::date::text FROM events WHERE pg_sleep(0)::text = ''",
    ):
        connection.execute(f"BEGIN; SET TimeZone = '{initial_zone}'; DECLARE c CURSOR FOR {statements}")
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        rows += connection.execute("FETCH 1 FROM c").fetchall()
        connection.execute("ROLLBACK")
    expected = [("2024-01-02",)] * 2
    print(f"expected {expected}, actual {rows}")
    return rows != expected


run_reproduction(check_bug)
