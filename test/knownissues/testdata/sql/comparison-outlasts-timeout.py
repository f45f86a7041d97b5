#!/usr/bin/python3
# Depends on timing.
"""One comparison of two large arrays of jsonb cannot be interrupted."""
import time

from cluster import run_reproduction, start_statement


def detect_bug(cluster):
    connection = cluster.open_connection()
    connection.execute("SET statement_timeout = '300ms'")
    start_time = time.time()
    thread, outcome = start_statement(connection, """SELECT array_fill(document, ARRAY[800]) = array_fill(other, ARRAY[800])
        FROM (SELECT jsonb_agg(n) AS document, jsonb_agg(n + 0.0) AS other FROM generate_series(1, 30000) n) source""")
    thread.join(10)
    print(outcome, time.time() - start_time)
    return time.time() - start_time > 1.5


run_reproduction(detect_bug)
