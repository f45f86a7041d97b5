#!/usr/bin/python3
"""`region recover global` advances a sequence past the range of the smallint column that owns it.

CONTROL=1 gives the sequence the type of its column.
"""

import shutil
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_reproduction

INSERT = "INSERT INTO countries DEFAULT VALUES RETURNING id"


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory) as cluster:
        nodes = cluster.initialize({"us-east": 3, "us-west": 2})
        east, west = nodes[0], nodes[3]
        east.run_sql(f"""
            CREATE SEQUENCE country_ids AS {"smallint" if IS_CONTROL else "bigint"};
            CREATE TABLE countries (id smallint PRIMARY KEY DEFAULT nextval('country_ids')) WITH (locality = 'global');
            ALTER SEQUENCE country_ids OWNED BY countries.id""")
        west.run_sql(INSERT)
        time.sleep(1)
        for node in nodes[:3]:
            node.stop()
            shutil.rmtree(node.data_directory)
        cluster.run_command("region", "recover", "global", "--destroyed", "us-east", "--accept-data-loss", "--url", west.url, check=True)
        try:
            return False, f"the second row has the id {west.run_sql(INSERT)[0][0]}"
        except psycopg.errors.NumericValueOutOfRange as error:
            return True, f"the second insert fails with 22003: {error}"


run_reproduction(reproduce)
