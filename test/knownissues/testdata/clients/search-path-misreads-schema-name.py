#!/usr/bin/python3
"""search_path skips a schema whose name has over 63 bytes or a non-ASCII capital, so an insert goes to public instead.

PostgreSQL 15 reads names in strings as it reads identifiers: it truncates them, and folds only ASCII letters.
CONTROL=1 uses a name of 63 bytes and one without such a capital.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction

SCHEMA_NAMES = ["t" * 63, "München"] if IS_CONTROL else ["t" * 64, "Österreich"]


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE public.orders (id int)")
    has_difference = False
    for name in SCHEMA_NAMES:
        connection.execute(f"CREATE SCHEMA {name}; CREATE TABLE {name}.orders (id int)")
        connection.execute("SELECT set_config('search_path', %s, false)", [f"{name}, public"])
        connection.execute("INSERT INTO orders VALUES (1)")
        result = run_query(connection, f"SELECT count(*), to_regclass('{name}.orders') IS NOT NULL FROM {name}.orders")
        expected = [(1, True)]
        print(f"schema {name}: expected {expected}, actual {result}")
        has_difference |= result != expected
    return has_difference


run_reproduction(check_bug)
