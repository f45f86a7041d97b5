#!/usr/bin/python3
"""UPDATE evaluates volatile calls in the order of SET, and PostgreSQL in the order of the table's columns.

CONTROL=1 lists the assignments in the order of the columns.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, revision bigint, root_revision bigint);
        INSERT INTO t VALUES (1, nextval('s'), currval('s'))""")
    assignments = ["revision = nextval('s')", "root_revision = currval('s')"]
    connection.execute("UPDATE t SET " + ", ".join(assignments if IS_CONTROL else reversed(assignments)))
    [(revision, root_revision)] = connection.execute("SELECT revision, root_revision FROM t").fetchall()
    print(f"expected root_revision={revision}, actual {root_revision}")
    return root_revision != revision


run_reproduction(check_bug)
