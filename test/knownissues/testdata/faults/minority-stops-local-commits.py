#!/usr/bin/python3
"""A region with all its nodes updates its own row after the other two regions have failed."""
from cluster import *


def test():
    connection = create_tables()
    for node in range(7 if IS_CONTROL else 4, 10):
        inject_fault("kill", node)
    time.sleep(4)
    code, seconds = run_timed(connection, "UPDATE stock SET v = 1 WHERE region = 'us-east' AND k = 1")
    print(f"local update: {code} after {seconds:.1f} s")
    return code == "58R01"


run_test(test)
