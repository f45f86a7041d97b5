#!/usr/bin/python3
"""A PostgreSQL dump does not restore if an index calls jsonb_extract_path_text, which pg_dump writes with VARIADIC.

CONTROL=1 runs the statement from which PostgreSQL created the index.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE public.events (body jsonb)")
    path = "'user', 'id'" if IS_CONTROL else "VARIADIC ARRAY['user'::text, 'id'::text]"
    result = run_query(
        connection, f"CREATE INDEX events_user ON public.events USING btree (jsonb_extract_path_text(body, {path}))")
    print(f"expected CREATE INDEX, actual {result}")
    return is_error(result, "0A000")


run_reproduction(check_bug)
