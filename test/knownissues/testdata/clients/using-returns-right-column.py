#!/usr/bin/python3
"""An inner join with USING returns the right column if both need a conversion. PostgreSQL returns the left one.

CONTROL=1 uses a left join.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE a (code char(3), rate numeric(5,2)); CREATE TABLE b (code char(5), rate numeric(5,1));
        INSERT INTO a VALUES ('EUR', 1.5); INSERT INTO b VALUES ('EUR', 1.5)""")
    join = "LEFT JOIN" if IS_CONTROL else "JOIN"
    rows = connection.execute(f"SELECT code, rate::text FROM a {join} b USING (code, rate)").fetchall()
    expected = [("EUR", "1.50")]
    print(f"expected {expected}, actual {rows}")
    return rows != expected


run_reproduction(check_bug)
