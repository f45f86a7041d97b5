#!/usr/bin/python3
"""A SKIP LOCKED cursor gets 40001 if an unrelated table is created and another worker finishes a job before its FETCH.

PostgreSQL returns the other jobs. CONTROL=1 creates no table.
"""

import time

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    worker, other_worker = cluster.connect("us-east"), cluster.connect("us-east")
    worker.execute("""
        CREATE TABLE jobs (id int PRIMARY KEY, is_done bool) WITH (home_region = 'us-east');
        INSERT INTO jobs VALUES (1, false), (2, false), (3, false)""")
    other_worker.execute("BEGIN; SELECT * FROM jobs WHERE id = 2 FOR UPDATE")
    worker.execute("BEGIN; DECLARE queue CURSOR FOR SELECT id FROM jobs WHERE NOT is_done ORDER BY id FOR UPDATE SKIP LOCKED")
    time.sleep(1)  # The commits must be later than the cursor's snapshot by more than the clock bound.
    if not IS_CONTROL:
        cluster.connect("us-east").execute("CREATE TABLE unrelated (id int PRIMARY KEY)")
    other_worker.execute("UPDATE jobs SET is_done = true WHERE id = 2; COMMIT")
    result = run_query(worker, "FETCH ALL queue")
    print(f"expected [(1,), (3,)], actual {result}")
    if is_error(result) and not is_error(result, "40001"):
        raise RuntimeError(f"unexpected error: {result}")
    return result != [(1,), (3,)]


run_reproduction(check_bug)
