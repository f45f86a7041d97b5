#!/usr/bin/python3
"""A volatile FOR UPDATE cursor on one primary key returns a version that was committed after its DECLARE.

PostgreSQL reports 40001 at this isolation level. CONTROL=1 selects a range of keys.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

CONDITION = "id >= 1" if IS_CONTROL else "id = 1"


def check_bug(cluster: Cluster) -> bool:
    reader, writer = cluster.connect("us-east"), cluster.connect("us-east")
    writer.execute("CREATE TABLE jobs (id int PRIMARY KEY, cost int); INSERT INTO jobs VALUES (1, 100)")
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    reader.execute(f"DECLARE job CURSOR FOR SELECT cost, pg_try_advisory_xact_lock(7) FROM jobs WHERE {CONDITION} FOR UPDATE")
    writer.execute("UPDATE jobs SET cost = 200 WHERE id = 1")
    result = run_query(reader, "FETCH ALL job")
    print(f"expected 40001 or cost 100, actual {result}; COMMIT: {run_query(reader, 'COMMIT')}")
    if is_error(result) and not is_error(result, "40001"):
        raise RuntimeError(f"unexpected error: {result}")
    return result == [(200, True)]


run_reproduction(check_bug)
