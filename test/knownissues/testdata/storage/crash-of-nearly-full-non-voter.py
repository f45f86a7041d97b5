#!/usr/bin/python3
# Depends on timing.
"""A current global non-voter with less than half of its reserve free answers no read after a crash and restart.

With CONTROL=1 it stops on SIGTERM, which flushes its store."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster_helper import IS_CONTROL, Cluster, run_reproduction, wait_until

ROW_COUNT = 8000
FREE_MIB = 100
COUNT_QUERY = "SELECT count(*) FROM products"


def restart_full_node(cluster: Cluster) -> tuple[bool, str]:
    nodes = [cluster.add_node() for _ in range(8)]
    for node in nodes:
        node.environment["GOMAXPROCS"] = "2"
    writer, full = nodes[0], nodes[-1]  # The global group has seven voters.
    full.mount_disk(500)
    cluster.start_nodes()
    time.sleep(4)
    writer.run_sql("CREATE TABLE products (id int PRIMARY KEY, image bytea) WITH (locality = 'global')")
    writer.copy_random_rows("products", range(ROW_COUNT))
    time.sleep(5)
    if not wait_until(lambda: full.run_sql(COUNT_QUERY) == [(ROW_COUNT,)], 30):
        raise RuntimeError(f"node {full.id} lacks rows before its restart")
    with open(os.path.join(full.data_directory, "filler"), "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, (full.get_free_mib() - FREE_MIB) << 20)
    time.sleep(1)
    full.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    full.start_process()
    rows = wait_until(lambda: full.run_sql(COUNT_QUERY), 20)
    return not rows, f"with {full.get_free_mib()} MiB free, the restarted node answers {rows or 'no read'}"


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.environ["HAS_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_reproduction(restart_full_node)
