#!/usr/bin/python3
"""The first serial insert after setval times out or gets 58R01 while other sessions insert explicit keys without a pause.

CONTROL=1 stops the inserts of explicit keys first.
"""
# Depends on timing.
from cluster import *

WRITER_NODES = (2, 4, 5, 7, 8)


def insert_explicit_keys(node_id: int, stop_event: threading.Event) -> int:
    connection, row_count = connect_node(node_id), 0
    while not stop_event.is_set():
        key = 1_000_000 + 10 * row_count + node_id
        row_count += run_sql(connection, f"INSERT INTO orders VALUES ({key})").code == "ok"
    return row_count


def detect_bug() -> bool:
    connection = connect_node(1, f"CREATE TABLE orders (id serial PRIMARY KEY, region text DEFAULT gateway_region()) {BY_ROW}")
    connection.execute("INSERT INTO orders VALUES (1); SELECT setval('orders_id_seq', 1)")
    stop_event = threading.Event()
    writers = [start_thread(insert_explicit_keys, node_id, stop_event) for node_id in WRITER_NODES]
    time.sleep(2)
    if IS_CONTROL:
        stop_event.set()
    result = run_sql(connection, "SET statement_timeout = '12s'", "INSERT INTO orders DEFAULT VALUES")
    stop_event.set()
    print(result, "explicit keys:", [writer.result() for writer in writers])
    return result.code in ("57014", "58R01")


run_test(detect_bug, region_count=3)
