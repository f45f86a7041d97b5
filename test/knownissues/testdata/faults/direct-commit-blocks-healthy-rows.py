#!/usr/bin/python3
# Depends on timing.
"""A region is cut off during direct commits that also write rows of us-east."""
from cluster import *


def test():
    create_tables()
    keys = range(1, 31)
    writers = [(7 + k % 3, f"UPDATE stock SET v = v + 1 WHERE region IN ('eu-west', 'us-east') AND k = {k}; SELECT pg_sleep(random() / 10)") for k in keys]
    setup = f"SET unavailable_timeout = '2s'; SET direct_commit = {not IS_CONTROL}"
    record_clients(writers, lambda: (time.sleep(2), inject_fault("isolate", "eu-west")), setup, interval=0)
    time.sleep(5)
    readers = [(1, f"SELECT v FROM stock WHERE region = 'us-east' AND k = {k}") for k in keys]
    results = record_clients(readers, lambda: time.sleep(2), "SET unavailable_timeout = '1s'")
    unreadable_count = sum(samples[-1].code == "58R01" for samples in results)
    print(f"{unreadable_count} of {len(keys)} rows of us-east are unreadable in us-east")
    return unreadable_count > 0


run_test(test)
