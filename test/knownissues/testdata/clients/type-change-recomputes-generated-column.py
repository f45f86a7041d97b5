#!/usr/bin/python3
"""ALTER TYPE of a generated column recomputes its stored values, where PostgreSQL 15 converts them.

CONTROL=1 drops the generation expression first.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE invoices (id int PRIMARY KEY, net numeric(10,2),
            gross numeric(10,2) GENERATED ALWAYS AS (net * 1.19) STORED);
        INSERT INTO invoices VALUES (1, 9.99)""")
    if IS_CONTROL:
        connection.execute("ALTER TABLE invoices ALTER gross DROP EXPRESSION")
    connection.execute("ALTER TABLE invoices ALTER gross TYPE numeric(14,4)")
    rows = connection.execute("SELECT gross::text FROM invoices").fetchall()
    print(f"expected 11.8900, actual {rows}")
    return rows != [("11.8900",)]


run_reproduction(check_bug)
