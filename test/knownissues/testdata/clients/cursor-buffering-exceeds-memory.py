#!/usr/bin/python3
"""With default settings, a cursor over 300 MB fails with 53200 once its transaction takes a lock.

CONTROL=1 omits the lock.
"""

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction


def check_bug(cluster):
    reader = cluster.connect("us-east")
    reader.execute("CREATE TABLE documents (id int PRIMARY KEY, note text)")
    reader.execute("INSERT INTO documents SELECT generate_series(1, 30000), 'x'")
    reader.execute("BEGIN; DECLARE export CURSOR FOR SELECT id, repeat(note, 10000) FROM documents")
    if not IS_CONTROL:
        reader.execute("SELECT pg_advisory_xact_lock(1)")
    result = run_query(reader, "SELECT 1; MOVE ALL export")
    print(f"expected MOVE 30000, actual {result}")
    return is_error(result, "53200")


run_reproduction(check_bug)
