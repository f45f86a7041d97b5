"""The scenario of the scripts in which a voter returns with an older disk."""
import shutil
import time

from cluster_helper import IS_CONTROL, wait_until


def lose_commit(cluster, runs_elsewhere):
    restored, lost, lagging = [cluster.add_node() for _ in range(3)]
    cluster.start_nodes()
    restored.run_sql("CREATE TABLE orders (id int PRIMARY KEY)")
    restored.run_sql("INSERT INTO orders VALUES (1)")
    time.sleep(3)
    lagging.stop_process()
    restored.stop_process()
    original, copy = restored.data_directory, restored.data_directory + "-copy"
    shutil.copytree(original, copy)
    if runs_elsewhere:
        restored.data_directory, restored.flags = copy, ["--disk-check=majority"]  # This copy is current.
    restored.start_process()
    if not wait_until(lambda: lost.run_sql("INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING") >= 0, 60):
        raise RuntimeError("two voters commit nothing")
    lost.stop_process()
    restored.stop_process()
    if not IS_CONTROL:
        restored.data_directory = original if runs_elsewhere else copy
    restored.flags = [] if runs_elsewhere else ["--disk-check=majority"]
    restored.start_process()
    lagging.start_process()
    rows = wait_until(lambda: lagging.run_sql("SELECT count(*) FROM orders"), 60)
    if not rows:
        return False, "the group refuses to serve"
    return rows != [(2,)], f"2 inserts were acknowledged; count(*) is {rows[0][0]}"
