#!/usr/bin/python3
# Depends on timing.
"""us-east stops 40 s before the other regions, which commit meanwhile. It restarts alone, with clocks 40 s behind."""
from cluster import *


def test():
    create_tables().close()
    time.sleep(65)  # The stores flush.
    for node in (1, 2, 3):
        inject_fault("kill", node)
    time.sleep(5)
    connect(7).execute("UPDATE products SET v = 1 WHERE k = 1")
    commit_time = time.time()
    time.sleep(35)
    for node in range(4, 10):
        inject_fault("kill", node)
    for node in (1, 2, 3):
        inject_fault("skew", node, "-40s")
        inject_fault("restart", node)
    time.sleep(6)
    with connect(1) as connection:
        age = time.time() - commit_time
        try:
            rows = connection.execute("SELECT /*+ max_staleness(30s) */ v FROM products WHERE k = 1").fetchall()
        except psycopg.Error as error:  # No running node has the commit.
            print("the read was refused:", error.sqlstate, error)
            return error.sqlstate != "58R01"
    print(f"{age:.0f} s after the commit, with a bound of 30 s: expected [(1,)], actual", rows)
    return rows != [(1,)]


run_test(test)
