#!/usr/bin/python3
"""`node decommission` in a healthy region does not end while an added region's unpromoted global voter is dead.

CONTROL=1 keeps that node running.
"""

# Depends on timing.

import subprocess

from cluster import IS_CONTROL, Cluster, run_reproduction, wait_until

# Four times --dead-node-timeout.
TIMEOUT_SECONDS = 20


def reproduce(binary: str, directory: str) -> tuple[bool, str]:
    with Cluster(binary, directory, ["--dead-node-timeout", "5s"]) as cluster:
        nodes = cluster.initialize({"east": 4, "west": 2})
        east_nodes, west = nodes[:4], nodes[4]
        voters_query = "SELECT 1 FROM regionsql.replicas WHERE role = 'leader' AND voters = '{1,2,3,5,6}'"
        wait_until(lambda: west.run_sql(voters_query), 60, "five global voters")
        cluster.run_command("region", "add", "south", "--url", west.url, check=True)
        added = cluster.add_node("south")
        added.start()
        wait_until(lambda: "add replicas to group 1" in added.read_log(), 60, "the listing of the added voter")
        if not IS_CONTROL:
            added.stop()
        wait_until(lambda: any("the region needs fewer" in node.read_log() for node in east_nodes), 60,
                   "the removal of the surplus voter from the list")
        try:
            cluster.run_command("node", "decommission", "3", "--url", west.url, check=True,
                                timeout_seconds=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            print(cluster.run_command("node", "status", "--url", west.url).stdout)
            return True, f"the decommission has not ended after {TIMEOUT_SECONDS} s, although node 4 is a spare"
        return False, "node 3 is decommissioned"


run_reproduction(reproduce)
