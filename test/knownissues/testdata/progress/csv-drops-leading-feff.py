#!/usr/bin/python3
"""COPY of CSV takes a U+FEFF at the start of the first value, as PostgreSQL writes it, for a byte order mark."""
from cluster import *


def detect_bug():
    connection = connect_node(1, "CREATE TABLE notes (body text)")
    with connection.cursor().copy("COPY notes FROM STDIN (FORMAT csv)") as copy:
        copy.write("\ufefftext\n")
    return run_sql(connection, "TABLE notes").value == [("text",)]


run_test(detect_bug, region_count=1)
