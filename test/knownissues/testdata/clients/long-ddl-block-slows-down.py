#!/usr/bin/python3
# Depends on timing.
"""After about 370 ADD COLUMN statements in a block that began with CREATE TABLE, each takes over a second.

CONTROL=1 commits CREATE TABLE before BEGIN.
"""

import time

from cluster_support import IS_CONTROL, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    statements = ["CREATE TABLE t (k int PRIMARY KEY)", "BEGIN"]
    for text in statements if IS_CONTROL else ["; ".join(statements)]:
        connection.execute(text)
    durations = []
    for index in range(400):
        start_time = time.monotonic()
        connection.execute(f"ALTER TABLE t ADD c{index} int")
        durations.append(time.monotonic() - start_time)
        if index >= 3 and min(durations[-3:]) > 0.3:
            break
    print(f"expected under 0.3 s, actual {durations[-1]:.3f} s for statement {index}")
    return min(durations[-3:]) > 0.3


run_reproduction(check_bug)
