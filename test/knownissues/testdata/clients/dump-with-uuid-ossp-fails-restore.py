#!/usr/bin/python3
"""A PostgreSQL dump does not restore if a column defaults to uuid_generate_v4(), which pg_dump qualifies with public.

CONTROL=1 uses gen_random_uuid(), which pg_dump does not qualify.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

DEFAULT = "gen_random_uuid()" if IS_CONTROL else "public.uuid_generate_v4()"
# The statements that pg_dump 15 writes, without its other settings.
DUMP = [
    "SELECT pg_catalog.set_config('search_path', '', false)",
    'CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public',
    """COMMENT ON EXTENSION "uuid-ossp" IS 'generate universally unique identifiers (UUIDs)'""",
    f"CREATE TABLE public.users (id uuid DEFAULT {DEFAULT} NOT NULL)",
]


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    for statement in DUMP:
        result = run_query(connection, statement)
        print(f"{statement}: {result}")
        if is_error(result, "42883"):
            return True
        if is_error(result):
            raise RuntimeError(f"unexpected result={result}")
    return False


run_reproduction(check_bug)
