#!/usr/bin/python3
"""COPY FROM stores other rows than PostgreSQL 15 if its input ends in a backslash or an end marker, without a newline.

With CONTROL=1 the inputs end in other characters."""

import sys

sys.dont_write_bytecode = True
from cluster_support import IS_CONTROL, Cluster, run_reproduction

# The format, the input, and the rows of PostgreSQL 15.
CASES = [("csv", "a\n\\.", ["\\.", "a"]), ("text", "a\\", ["a"])]
CONTROL_CASES = [("csv", "a\n\\x", ["\\x", "a"]), ("text", "a\\\\", ["a\\"])]


def check_rows(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE lines (body text)")
    has_difference = False
    for format_name, data, expected in CONTROL_CASES if IS_CONTROL else CASES:
        connection.execute("DELETE FROM lines")
        with connection.cursor().copy(f"COPY lines FROM STDIN (FORMAT {format_name})") as copy:
            copy.write(data)
        actual = sorted(body for (body,) in connection.execute("SELECT body FROM lines"))
        print(f"{format_name} input {data!r}: {actual}, expected {expected}")
        has_difference |= actual != expected
    return has_difference


run_reproduction(check_rows)
