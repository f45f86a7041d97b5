#!/usr/bin/python3
"""After an advisory lock, a read-only block gets 40001 for a change of a row that its cursor has not fetched.

CONTROL=1 omits the lock.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    reader, writer = cluster.connect("us-east"), cluster.connect("us-east")
    writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
    writer.execute("INSERT INTO accounts SELECT id, 100, repeat('x', 200) FROM generate_series(1, 50000) id")
    reader.execute("BEGIN READ ONLY; DECLARE export CURSOR FOR SELECT * FROM accounts ORDER BY id; FETCH 10 export")
    writer.execute("UPDATE accounts SET balance = 777 WHERE id = 50000")
    if not IS_CONTROL:
        reader.execute("SELECT pg_advisory_xact_lock(1)")
    result = run_query(reader, "SELECT 1")
    print(f"expected [(1,)], actual {result}")
    return is_error(result, "40001")


run_reproduction(check_bug)
