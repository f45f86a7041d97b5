#!/usr/bin/python3
# Depends on timing.
"""After two moves of a table and the loss of both new homes, a recovery brings back rows deleted between the moves.

The intermediate home is recovered first, from a complete copy. Nothing records that, so the second recovery also
imports the rows of the first home.

CONTROL=1 recovers the final home first.
"""
import itertools
import time

from cluster_helper import IS_CONTROL, Cluster, run_reproduction

REGIONS = ["us-east", "us-west", "eu-west", "ap-south", "sa-east"]
ROW_COUNT = 30


def run_scenario(cluster: Cluster) -> str | None:
    round_trips: dict[str, dict[str, int]] = {}
    for first, second in itertools.combinations(REGIONS, 2):
        round_trips.setdefault(first, {})[second] = 80
    cluster.start_nodes({"regions": REGIONS, "rtt_ms": round_trips}, nodes_per_region=1)
    cluster.run_query(1, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'us-east', read_replicas = 0)")
    cluster.run_query(1, f"INSERT INTO orders SELECT generate_series(1, {ROW_COUNT})")
    lost_regions = ["us-west", "eu-west"]
    cluster.run_query(1, "ALTER TABLE orders SET (home_region = 'us-west', read_replicas = 1)")
    cluster.run_query(1, "DELETE FROM orders WHERE id > 10")
    cluster.run_query(1, "ALTER TABLE orders SET (home_region = 'eu-west', read_replicas = 0)")
    time.sleep(3)
    cluster.kill_nodes([2, 3])
    cluster.replace_nodes([2, 3])
    for region in reversed(lost_regions) if IS_CONTROL else lost_regions:
        cluster.recover_region(region)
    restored_count = cluster.run_query(1, "SELECT count(*) FROM orders WHERE id > 10")[0][0]
    return f"{restored_count} deleted rows are back" if restored_count else None


run_reproduction(run_scenario)
