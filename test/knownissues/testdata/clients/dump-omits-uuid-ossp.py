#!/usr/bin/python3
"""A dump calls uuid_generate_v4() but creates no extension, so PostgreSQL 15 rejects the table with 42883.

The script reads the two catalogs from which pg_dump writes defaults and CREATE EXTENSION.
CONTROL=1 uses gen_random_uuid(), which PostgreSQL has without an extension.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    function_name = "gen_random_uuid" if IS_CONTROL else "uuid_generate_v4"
    connection.execute('CREATE EXTENSION IF NOT EXISTS "uuid-ossp"')
    connection.execute(f"CREATE TABLE users (id uuid PRIMARY KEY DEFAULT {function_name}())")
    connection.execute("SET application_name = 'pg_dump'; SET search_path = ''")
    [(default,)] = connection.execute(
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.users'::regclass").fetchall()
    extensions = [name for (name,) in connection.execute("SELECT extname FROM pg_extension")]
    print(f"default {default}, extensions {extensions}")
    return "uuid_generate_v4" in default and "uuid-ossp" not in extensions


run_reproduction(check_bug)
