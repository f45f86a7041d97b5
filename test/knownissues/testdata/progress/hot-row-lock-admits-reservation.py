#!/usr/bin/python3
"""A cross-region reservation commits while a block has the hot row locked FOR UPDATE. CONTROL=1 leaves the row cold."""
import time

from cluster import IS_CONTROL, connect_node, run_sql, run_test, start_thread

RESERVATION = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1"
LOCKING_READ = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE"
# A row is hot while 4 holds have committed on it in the last 2 s.
LOCAL_RESERVATION_COUNT = 20
LOCK_WAIT_SECONDS = 1.5
ROUND_COUNT = 3


def run_round() -> bool:
    """Returns whether the remote reservation was acknowledged while the locking block was open."""
    locker, remote_buyer = connect_node(1), connect_node(4, "BEGIN", RESERVATION)
    for _ in range(0 if IS_CONTROL else LOCAL_RESERVATION_COUNT):
        locker.execute(RESERVATION)
    lock_future = start_thread(run_sql, locker, "BEGIN", LOCKING_READ)
    time.sleep(LOCK_WAIT_SECONDS)
    is_granted = lock_future.done() and lock_future.result().code == "ok"
    remote_commit = run_sql(remote_buyer, "COMMIT")
    lock_result = lock_future.result(30)
    current_rows = connect_node(2).execute("SELECT quantity FROM stock WHERE id = 1").fetchall()
    print(f"lock granted beside the reservation: {is_granted}; FOR UPDATE: {lock_result}; remote COMMIT: {remote_commit.code};",
          f"quantity under the lock: {current_rows}; COMMIT of the locker: {run_sql(locker, 'COMMIT').code}")
    return is_granted and remote_commit.code == "ok" and current_rows != lock_result.value


def detect_bug() -> bool:
    connect_node(1, "CREATE TABLE stock (id int PRIMARY KEY, quantity int)", "INSERT INTO stock VALUES (1, 1000)")
    return any(run_round() for _ in range(ROUND_COUNT))


run_test(detect_bug, region_count=3)
