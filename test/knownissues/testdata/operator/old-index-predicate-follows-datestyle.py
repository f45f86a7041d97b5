#!/usr/bin/python3
"""The date literal in the predicate of an index from release 0.1.0 follows each writer's DateStyle.

CONTROL=1 recreates the index.
"""

import base64
import os

import psycopg

from cluster import IS_CONTROL, Cluster, run_reproduction

CREATE_INDEX = "CREATE UNIQUE INDEX orders_code_idx ON orders (code) WHERE placed > '01/02/2020'"
# A backup by release 0.1.0 of the empty table orders (id int PRIMARY KEY, code text, placed date) with CREATE_INDEX.
BACKUP = """
cmVnaW9uc3FsLWJhY2t1cAAAAAFNAAAC9IQJ8GB7IlZlcnNpb24iOiIwLjEuMCIsIlNuYXBzaG90VGltZSI6IjIwMjctMDEtMDlUMDg6Mzc6MzUuMDE5
ODczOTg2WiIsIlJlZ2lvbnMiOlsiZWFzdCJdLCJDYXRhbG9nIjpbHWHwXTUyMjY2OTk1ODg4MTYzNDEyMzUsIk5leHRPSUQiOjE2MzkwfSx7IkRhdGFi
YXNlIjp7Ik9JRCI6NSwiTmFtZSI6ImRlZmF1bHRkYiIsIk93bmVyIjoxMCwiR3JhbnQBgFB7IlByaXZpbGVnZXMiOjE1MzZ9XX0BVAhSb2wZUAQxMBVR
fHJvb3QiLCJTdXBlcnVzZXIiOnRydWUsIkNhbkxvZ2luHRAUQ3JlYXRlGZ06GQAJYgkVGEluaGVyaXQJDwWAAcAMc3BhYxmFCDIyMBmHFHB1YmxpYzbV
AEhDb21tZW50Ijoic3RhbmRhcmQgCSccIHNjaGVtYSJm+AAUMjh9XSwiGasANQWECFRhYi4FAQw2Mzg0NQgUb3JkZXJzNoEAARsNtAmtIEtpbmQiOjEx
NAGdEGx1bW5zJeAlvQkvKCI6ImlkIiwiVHlwOW9kMjMsIk1vZGlmaWVyIjotMX0sIk5vdE51bGwtIQAsCUQAMhVEDGNvZGVCRgAANRUABwHTAXsAMxV7
FHBsYWNlZD45AAwxMDgyPjsAAF1JeAnGAUUANCG1CGRleEE3AFstohAxNjM4NhVdKSIoX3BrZXkiLCJLZXktGwEmJDcsIlN0b3JhZ2UBTA0SCV0pngkM
CCI6MSGYFFVuaXF1ZQn8AScgbnN0cmFpbnRPET0ANQHbcRQEODg+gwAhHgxfaWR4QocAADkVAAkAORUADgAyFQAKHFByZWRpY2F0OUhQIFx1MDAzZSAn
MDEvMDIvMjAyMCciATkoTG9jYWxpdHkiOntNEwQicoUCNGFsIiwiUGFydGl0aW9uQeoESG9BFBgxLCJDbGFzYZIEfX0lfTRTZXF1ZW5jZXMiOnt9fZMT
nptFAAAAAQCxmpsd
"""


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster:
        (node,) = cluster.initialize({"east": 1})
        backup_path = os.path.join(directory, "0.1.0.backup")
        with open(backup_path, "wb") as backup_file:
            backup_file.write(base64.b64decode(BACKUP))
        cluster.run_command("restore", "--url", node.url, backup_path, check=True)
        if IS_CONTROL:
            node.run_sql("DROP INDEX orders_code_idx; " + CREATE_INDEX)
        with node.connect() as connection:
            connection.execute("SET unavailable_timeout = '1min'")  # The insert waits for the upgrade of the index.
            connection.execute("INSERT INTO orders VALUES (1, 'a', '2020-01-15')")
            connection.execute("SET DateStyle = 'ISO, DMY'")
            try:
                connection.execute("INSERT INTO orders VALUES (2, 'a', '2020-01-15')")
            except psycopg.errors.UniqueViolation:
                return False, "the duplicate is refused"
        ids = node.run_sql("SELECT id FROM orders WHERE code = 'a' AND placed > '01/02/2020'")
        return True, f"the unique index admits a duplicate, and a query for both rows returns {ids}"


run_reproduction(reproduce)
