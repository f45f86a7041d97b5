#!/usr/bin/python3
r"""COPY FROM in CSV drops a last row \. that has no line ending. PostgreSQL 15 stores it.

CONTROL=1 quotes the value.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE patterns (pattern text)")
    with connection.cursor().copy("COPY patterns FROM STDIN (FORMAT csv)") as copy:
        copy.write('a\n"\\."' if IS_CONTROL else "a\n\\.")
    rows = connection.execute("SELECT pattern FROM patterns ORDER BY pattern").fetchall()
    expected = [("\\.",), ("a",)]
    print(f"expected {expected}, actual {rows}")
    return rows != expected


run_reproduction(check_bug)
