#!/usr/bin/python3
# Depends on timing.
"""The recoveries of two lost regions keep a direct commit between them in part if the copies of one region lack it.

CONTROL=1 cuts no link.
"""
import re
import time

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

# Three surviving regions keep the quorum of the global group, which then needs no recovery.
SURVIVING_REGIONS = ["us-east", "ca-east", "sa-east"]
LOST_REGIONS = ["eu-west", "us-west"]
REGIONS = SURVIVING_REGIONS + LOST_REGIONS
FIVE_REGIONS = {
    "regions": REGIONS,
    "rtt_ms": {region: dict.fromkeys(REGIONS[index + 1:], 40) for index, region in enumerate(REGIONS[:-1])},
}
SELECT_BALANCES = "SELECT (SELECT balance FROM payer), (SELECT balance FROM payee)"


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes(FIVE_REGIONS, nodes_per_region=1)
    cluster.run_query(1, "CREATE TABLE payer (id int PRIMARY KEY, balance int) WITH (home_region = 'eu-west')")
    cluster.run_query(1, "CREATE TABLE payee (id int PRIMARY KEY, balance int) WITH (home_region = 'us-west')")
    cluster.run_query(1, "INSERT INTO payer VALUES (1, 100); INSERT INTO payee VALUES (1, 100)")
    time.sleep(4)
    connection = cluster.open_connection(4)
    connection.execute("SET direct_commit = on")
    with connection.transaction():
        connection.execute("UPDATE payer SET balance = balance - 10 WHERE id = 1")
        connection.execute("UPDATE payee SET balance = balance + 10 WHERE id = 1")
        for region in [] if IS_CONTROL else SURVIVING_REGIONS:
            cluster.inject_fault("partition", "us-west", region)
    time.sleep(0.3)  # Once the cut is detected, eu-west would relay the log of payee around the cut.
    cluster.kill_nodes([4, 5])
    time.sleep(8)  # The cut connections time out, so that the heal delivers no buffered entry.
    cluster.inject_fault("heal")
    cluster.replace_nodes([4, 5])
    output = "".join(cluster.recover_region(region).stdout for region in LOST_REGIONS)
    printed_counts = re.findall(r"kept only in part: (\w+)", output)
    balances = wait_until(lambda: cluster.run_query(1, SELECT_BALANCES), 30, SELECT_BALANCES)[0]
    log_message(f"balances: {balances}")
    if sum(balances) != 200:
        return f"the balances {balances} sum to {sum(balances)}, expected 200; the commands counted {printed_counts}"
    return None


run_reproduction(run_scenario)
