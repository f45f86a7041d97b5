#!/usr/bin/python3
"""Two local blocks lock rows of two groups in the same order, and one gets 40P01. CONTROL=1 omits the cross-region reservation."""
# Depends on timing.
import time

from cluster import IS_CONTROL, connect_node, run_sql, run_test, start_thread

# A row is hot while 4 holds have committed on it in the last 2 s.
LOCAL_RESERVATION_COUNT = 20
STEP_SECONDS = 0.5
ROUND_COUNT = 3


def get_table_name(row_id: int) -> str:
    """The first row of a round is odd. Tables with different read_replicas share no group."""
    return "stock" if row_id % 2 else "unreplicated_stock"


def format_reservation(row_id: int) -> str:
    return f"UPDATE {get_table_name(row_id)} SET quantity = quantity - 1 WHERE id = {row_id} AND quantity >= 1"


def format_locking_read(row_id: int) -> str:
    return f"SELECT quantity FROM {get_table_name(row_id)} WHERE id = {row_id} FOR UPDATE"


def run_round(first_id: int, second_id: int) -> bool:
    """Returns whether the buyer or the locker got 40P01. Both take first_id before second_id."""
    with connect_node(1) as locker, connect_node(2) as buyer, connect_node(7, "BEGIN") as remote_buyer:
        if not IS_CONTROL:
            remote_buyer.execute(format_reservation(second_id))
        buyer.execute("BEGIN")
        buyer.execute(format_reservation(first_id))
        buyer_lock = start_thread(run_sql, buyer, format_locking_read(second_id))
        time.sleep(STEP_SECONDS)
        for _ in range(LOCAL_RESERVATION_COUNT):
            locker.execute(format_reservation(first_id))
        first_lock = start_thread(run_sql, locker, "BEGIN", format_locking_read(first_id))
        time.sleep(STEP_SECONDS)
        remote_buyer.execute("COMMIT")
        results = {"buyer's second lock": buyer_lock.result(30)}
        buyer_commit = start_thread(run_sql, buyer, "COMMIT")
        time.sleep(STEP_SECONDS)
        results["locker's first lock"] = first_lock.result(30)
        results["locker's second lock and COMMIT"] = run_sql(locker, format_locking_read(second_id), "COMMIT")
        results["buyer's COMMIT"] = buyer_commit.result(30)
    print(results)
    return any(result.code == "40P01" for result in results.values())


def detect_bug() -> bool:
    connect_node(1, "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
                 "CREATE TABLE unreplicated_stock (id int PRIMARY KEY, quantity int) WITH (read_replicas = 0)",
                 f"INSERT INTO stock SELECT generate_series(1, {2 * ROUND_COUNT}), 1000", "INSERT INTO unreplicated_stock TABLE stock")
    return any(run_round(2 * index + 1, 2 * index + 2) for index in range(ROUND_COUNT))


run_test(detect_bug, region_count=3)
