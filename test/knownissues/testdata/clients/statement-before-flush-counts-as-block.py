#!/usr/bin/python3
"""A statement that must be outside a block gets 25001 unless Sync directly follows its Execute message.

PostgreSQL 15 runs the first statement of a pipeline, and commits it at once. CONTROL=1 sends no Flush before Sync.
"""

from psycopg import Connection, pq

from cluster_support import IS_CONTROL, Cluster, run_reproduction

STATEMENTS = ["DISCARD ALL", "CREATE INDEX CONCURRENTLY ON items (name)", "CREATE DATABASE other"]


def run_pipeline(connection: Connection, statement: str) -> bytes | None:
    """Returns the SQLSTATE of statement, or None if it succeeds."""
    client = connection.pgconn
    client.enter_pipeline_mode()
    client.send_query_params(statement.encode(), None)
    if not IS_CONTROL:
        client.send_flush_request()
    client.pipeline_sync()
    sqlstate = client.get_result().error_field(pq.DiagnosticField.SQLSTATE)
    client.get_result()  # The end of the statement's results.
    client.get_result()  # The Sync.
    client.exit_pipeline_mode()
    return sqlstate


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE items (name text)")
    sqlstates = {statement: run_pipeline(connection, statement) for statement in STATEMENTS}
    print(f"expected no SQLSTATE, actual {sqlstates}")
    return b"25001" in sqlstates.values()


run_reproduction(check_bug)
