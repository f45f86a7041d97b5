#!/usr/bin/python3
# Depends on timing.
"""Workers that lock jobs in key order get 40P01 from the UPDATE of a row that they have locked.

CONTROL=1 adds SKIP LOCKED."""

import threading
import time

from cluster_support import IS_CONTROL, is_error, run_query, run_reproduction

QUERY = "SELECT k FROM jobs WHERE n = 0 ORDER BY k LIMIT 6 FOR UPDATE" + (" SKIP LOCKED" if IS_CONTROL else "")


def check_bug(cluster):
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE jobs (k int PRIMARY KEY, n int)")
    connection.execute("INSERT INTO jobs SELECT k, 0 FROM generate_series(1, 20000) k")
    errors, deadline = [], time.monotonic() + 10

    def run_worker(worker):
        while not errors and time.monotonic() < deadline:
            worker.execute("BEGIN")
            rows = run_query(worker, QUERY)
            for k, in [] if is_error(rows) else rows:
                result = run_query(worker, f"UPDATE jobs SET n = n + 1 WHERE k = {k}")
                if is_error(result, "40P01"):
                    errors.append((rows, k, result))
            run_query(worker, "COMMIT")

    threads = [threading.Thread(target=run_worker, args=(cluster.connect("us-east"),)) for _ in range(5)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(errors)
    return bool(errors)


run_reproduction(check_bug)
