#!/usr/bin/python3
"""A `region drop` that starts while the only current read replica's node is stopped discards that replica.

CONTROL=1 leaves the node running.
"""
import subprocess
import time

from cluster_helper import IS_CONTROL, run_reproduction, wait_until


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_query(1, "CREATE TABLE users (id int) WITH (home_region = 'eu-west')")
    time.sleep(5)
    paused_id, current_id = sorted(cluster.list_read_replicas("users"))
    cluster.inject_fault("pause", paused_id)
    time.sleep(8)
    cluster.run_query(7, "INSERT INTO users SELECT generate_series(1, 100)")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.inject_fault("kill", current_id)
    with subprocess.Popen([cluster.binary, "region", "drop", "us-west", "--url", cluster.nodes[7]["sql_url"]]) as drop:
        time.sleep(18)
        if not IS_CONTROL:
            cluster.run_command("sim", "fault", "--dir", cluster.cluster_directory, "restart", current_id, check=False)
            time.sleep(5)  # A read replica has no log, so after a kill it fetches its last rows again.
        print(f"exit status of the drop: {drop.poll()}")
        cluster.kill_nodes([7, 8, 9])
        drop.kill()
    cluster.inject_fault("resume", paused_id)
    cluster.replace_nodes([7, 8, 9])
    cluster.recover_region("eu-west")
    row_count = wait_until(lambda: cluster.run_query(7, "SELECT count(*) FROM users"), 30, "a read of users")[0][0]
    if row_count != 100:
        return f"users has {row_count} rows, expected 100"


run_reproduction(run_scenario)
