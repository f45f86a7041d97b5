#!/usr/bin/python3
"""A query string that calls setval and nextval gets 40001 after one conflict, if its retry would set another value."""
from cluster import *


def detect_bug():
    client = connect_node(1, "CREATE SEQUENCE keys; CREATE TABLE jobs (id int PRIMARY KEY, state text)", "INSERT INTO jobs VALUES (1, '')")
    rival = connect_node(1, "BEGIN", "UPDATE jobs SET state = 'a' WHERE id = 1", "INSERT INTO jobs VALUES (2, '')")
    query = start_thread(run_sql, client, "SELECT setval('keys', max(id)) FROM jobs; SELECT nextval('keys'); UPDATE jobs SET state = state || 'b' WHERE id = 1")
    observer = connect_node(1)
    while not query.done() and not run_sql(observer, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'jobs'::regclass").value:
        time.sleep(0.1)
    rival.execute("COMMIT")
    return query.result().code == "40001"


run_test(detect_bug, region_count=1)
