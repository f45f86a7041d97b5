#!/usr/bin/python3
"""test_decoding omits a row that one transaction inserts and deletes, if its table is in no publication.

With CONTROL=1 the table is published."""

import sys

sys.dont_write_bytecode = True
from cluster_support import IS_CONTROL, run_reproduction


def check_omission(cluster):
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE outbox (id int PRIMARY KEY)")
    if IS_CONTROL:
        connection.execute("CREATE PUBLICATION events FOR TABLE outbox")
    connection.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
    connection.execute("INSERT INTO outbox VALUES (1); DELETE FROM outbox")
    changes = connection.execute("SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL) WHERE data LIKE 'table%'").fetchall()
    print(f"expected an insertion and a deletion, got {changes}")
    return len(changes) != 2


run_reproduction(check_omission)
