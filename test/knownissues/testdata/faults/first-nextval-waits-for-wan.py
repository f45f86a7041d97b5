#!/usr/bin/python3
"""An insert of a local row makes its node's first call of nextval. The control calls nextval beforehand."""
from cluster import *

SHORTEST_ROUND_TRIP_SECONDS = 0.08


def test():
    create_tables().execute("CREATE SEQUENCE numbers")
    durations = []
    for node in (4, 5, 6):
        connection = connect(node)
        connection.execute("SELECT nextval('numbers')" if IS_CONTROL else "SELECT 1")
        code, seconds = run_timed(connection, f"INSERT INTO stock VALUES ('us-west', {100 + node}, nextval('numbers'))")
        assert code == "ok", code
        durations.append(seconds)
    print(f"fastest local insert: {min(durations) * 1000:.0f} ms")
    return min(durations) >= SHORTEST_ROUND_TRIP_SECONDS


run_test(test)
