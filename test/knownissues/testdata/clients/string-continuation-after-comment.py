#!/usr/bin/python3
"""A string constant that continues after a -- comment gets 42601. PostgreSQL 15 concatenates its parts.

CONTROL=1 omits the comment.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    comment = "" if IS_CONTROL else " -- first part"
    result = run_query(cluster.connect("us-east"), f"SELECT 'a'{comment}\n'b'")
    expected = [("ab",)]
    print(f"expected {expected}, actual {result}")
    return result != expected


run_reproduction(check_bug)
