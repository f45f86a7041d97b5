#!/usr/bin/python3
"""A block that copies into a regtype column gets 40001 after DDL on another table, as under `pg_restore -j`.

CONTROL=1 gives the column the type text.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    loader, other = cluster.connect("us-east"), cluster.connect("us-east")
    loader.execute(f"CREATE TABLE fields (kind {'text' if IS_CONTROL else 'regtype'}); CREATE TABLE unrelated (id int)")
    loader.execute("BEGIN; TRUNCATE ONLY public.fields")
    with loader.cursor().copy("COPY public.fields FROM STDIN") as copy:
        copy.write("integer\n")
    other.execute("BEGIN; TRUNCATE ONLY public.unrelated; COMMIT")
    result = run_query(loader, "COMMIT")
    print(f"expected COMMIT, actual {result}")
    return is_error(result, "40001")


run_reproduction(check_bug)
