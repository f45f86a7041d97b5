#!/usr/bin/python3
"""pg_class.reloptions lists toast.* parameters, so pg_dump quotes their names and PostgreSQL 15 rejects the table.

PostgreSQL keeps them in the TOAST table's row. CONTROL=1 sets a parameter without a namespace.
"""

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    namespace = "" if IS_CONTROL else "toast."
    connection.execute(f"CREATE TABLE documents (body text) WITH ({namespace}autovacuum_enabled = false)")
    connection.execute("SET application_name = 'pg_dump'")
    [(options,)] = connection.execute("SELECT reloptions FROM pg_class WHERE relname = 'documents'").fetchall()
    print(f"reloptions {options}")
    return any(option.startswith("toast.") for option in options or [])


run_reproduction(check_bug)
