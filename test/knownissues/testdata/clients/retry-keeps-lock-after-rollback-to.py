#!/usr/bin/python3
"""After a server-side retry, ROLLBACK TO keeps an advisory lock that followed the savepoint.

CONTROL=1 omits the conflict that causes the retry.
"""

from cluster_support import IS_CONTROL, BackgroundQuery, run_query, run_reproduction, wait_until


def check_bug(cluster):
    holder, other = cluster.connect("us-east"), cluster.connect("us-east")
    other.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
    block = BackgroundQuery(holder, """BEGIN; SELECT v FROM t; SAVEPOINT s; SELECT pg_advisory_xact_lock(9);
                                       SELECT pg_sleep(2); UPDATE t SET v = 5""")
    wait_until(lambda: run_query(other, "SELECT 1 FROM pg_locks WHERE locktype = 'advisory'"))
    if not IS_CONTROL:
        other.execute("UPDATE t SET v = 1")
    assert block.wait_for_result() == "UPDATE 1", block.result
    holder.execute("ROLLBACK TO s")
    actual = run_query(other, "SELECT pg_try_advisory_xact_lock(9)")
    print(f"another session tries the lock: expected [(True,)], actual {actual}")
    return actual != [(True,)]


run_reproduction(check_bug)
