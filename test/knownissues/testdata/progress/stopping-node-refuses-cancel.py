#!/usr/bin/python3
"""After SIGTERM a node still runs open statements, but a cancel request cannot reach them. CONTROL=1 omits the signal."""
from cluster import *


def detect_bug():
    connection = connect_node(2)
    statement = start_thread(run_sql, connection, "SELECT pg_sleep(10)")
    time.sleep(1)
    if not IS_CONTROL:
        os.kill(list_nodes()[1]["pid"], signal.SIGTERM)
    time.sleep(4)
    try:
        connection.cancel()
    except psycopg.OperationalError as error:
        print("cancel request:", error)
    print("statement:", statement.result())
    return statement.result().code == "ok"


run_test(detect_bug, region_count=1)
