#!/usr/bin/python3
"""A login fails with the name of over 63 bytes that created its database or role. PostgreSQL 15 truncates it.

CONTROL=1 uses a name of 63 bytes.
"""

import psycopg

from cluster_support import IS_CONTROL, Cluster, run_reproduction

NAME = "n" * (63 if IS_CONTROL else 64)


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute(f"CREATE DATABASE {NAME}")
    connection.execute(f"CREATE ROLE {NAME} LOGIN")
    is_refused = False
    for parameter in ("dbname", "user"):
        try:
            psycopg.connect(cluster.list_nodes("us-east")[0]["sql_url"], **{parameter: NAME}).close()
        except psycopg.OperationalError as error:
            if NAME not in str(error):
                raise
            print(f"{parameter}: {error}")
            is_refused = True
    return is_refused


run_reproduction(check_bug)
