#!/usr/bin/python3
# Depends on timing.
"""A block in another region never gets a row from FOR UPDATE SKIP LOCKED while one local worker drains the queue.

With CONTROL=1 there is no local worker."""

import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

CLAIM = "SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def check_starvation(cluster: Cluster) -> bool:
    local, remote = cluster.connect("us-east"), cluster.connect("us-west")
    local.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text DEFAULT 'new') WITH (home_region = 'us-east')")
    local.execute("INSERT INTO jobs SELECT generate_series(1, 5000)")
    time.sleep(2)
    is_finished = threading.Event()

    def drain_queue() -> None:
        while not is_finished.wait(0.02) and not IS_CONTROL:
            run_query(local, f"DELETE FROM jobs WHERE id = ({CLAIM})")

    worker = threading.Thread(target=drain_queue, daemon=True)
    worker.start()
    time.sleep(1)
    remote.execute("SET statement_timeout = '15s'")
    remote.execute("BEGIN")
    start = time.monotonic()
    result = run_query(remote, CLAIM)
    elapsed_seconds = time.monotonic() - start
    is_finished.set()
    worker.join()
    print(f"result after {elapsed_seconds:.1f} s: {result}; job count: {run_query(local, 'SELECT count(*) FROM jobs')}")
    if is_error(result) and not is_error(result, "57014") and not is_error(result, "40001"):
        raise RuntimeError(f"unexpected result: {result}")
    return is_error(result)


run_reproduction(check_starvation)
