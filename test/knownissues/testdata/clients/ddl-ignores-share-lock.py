#!/usr/bin/python3
"""A new foreign key to a table, and CREATE INDEX CONCURRENTLY, do not wait for its lock in SHARE mode.

CONTROL=1 runs ALTER TABLE instead.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    locker, changer = cluster.connect("us-east"), cluster.connect("us-east")
    changer.execute("CREATE TABLE t (k int PRIMARY KEY, v int); SET lock_timeout = '1s'")
    locker.execute("BEGIN; LOCK t IN SHARE MODE")
    statements = ["CREATE TABLE child (k int REFERENCES t)", "CREATE INDEX CONCURRENTLY ON t (v)"]
    results = [run_query(changer, text) for text in (["ALTER TABLE t ADD w int"] if IS_CONTROL else statements)]
    print(f"expected 55P03 for each statement, actual {results}")
    return not all(is_error(result) for result in results)


run_reproduction(check_bug)
