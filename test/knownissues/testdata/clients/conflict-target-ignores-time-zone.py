#!/usr/bin/python3
"""Outside UTC, ON CONFLICT gets 42P10 for the predicate of its own index if that has an array of timestamptz.

CONTROL=1 uses UTC.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction

PREDICATE = "slot = ANY ('{2020-01-02 00:00, 2020-07-02 00:00}')"


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute(f"SET TimeZone = '{'UTC' if IS_CONTROL else 'Europe/Berlin'}'")
    connection.execute(f"CREATE TABLE t (id int, slot timestamptz); CREATE UNIQUE INDEX ON t (id) WHERE {PREDICATE}")
    result = run_query(connection, f"""INSERT INTO t VALUES (1, '2020-01-02'), (1, '2020-01-02')
        ON CONFLICT (id) WHERE {PREDICATE} DO NOTHING""")
    print(f"expected INSERT 0 1, actual {result}")
    return result != "INSERT 0 1"


run_reproduction(check_bug)
