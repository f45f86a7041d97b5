#!/usr/bin/python3
# Depends on timing.
"""A gateway that reconnects during a recovery commits a direct commit that the recovery has aborted in the lost region.

CONTROL=1 reconnects the gateway after the recovery.
"""
import subprocess
import threading
import time

import psycopg

from cluster_helper import IS_CONTROL, Cluster, log_message, run_reproduction, wait_until

LOST_NODES = [7, 8, 9]
SELECT_BALANCES = "SELECT (SELECT balance FROM payer), (SELECT balance FROM payee)"
SELECT_LEADER = "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'payee'"


def commit_transaction(connection: psycopg.Connection) -> None:
    try:
        connection.execute("COMMIT")
        log_message("COMMIT succeeded")
    except psycopg.Error as error:
        log_message(f"COMMIT failed with {error.sqlstate}")


def run_scenario(cluster: Cluster) -> str | None:
    cluster.start_nodes()
    cluster.run_query(1, "CREATE TABLE payer (id int PRIMARY KEY, balance int) WITH (home_region = 'eu-west')")
    cluster.run_query(1, "CREATE TABLE payee (id int PRIMARY KEY, balance int) WITH (home_region = 'us-west')")
    cluster.run_query(1, "INSERT INTO payer VALUES (1, 100); INSERT INTO payee VALUES (1, 100)")
    time.sleep(5)
    gateway = 2 if 3 in cluster.list_read_replicas("payer") else 3
    payee_leader = wait_until(lambda: cluster.run_query(1, SELECT_LEADER)[0][0], 30, SELECT_LEADER)
    connection = cluster.open_connection(gateway)
    for statement in ["SET direct_commit = on", "SET unavailable_timeout = '90s'", "BEGIN",
                      "UPDATE payer SET balance = 90 WHERE id = 1", "UPDATE payee SET balance = 110 WHERE id = 1"]:
        connection.execute(statement)

    # Both groups prepare, and the gateway receives only the response of payer's group.
    cluster.inject_fault("partition-nodes", payee_leader, gateway, "--one-way")
    commit_thread = threading.Thread(target=commit_transaction, args=[connection], daemon=True)
    commit_thread.start()
    time.sleep(0.2)
    cluster.signal_nodes(LOST_NODES)
    cluster.inject_fault("isolate-node", gateway)
    cluster.replace_nodes(LOST_NODES)

    command = [cluster.binary, "region", "recover", "eu-west", "--accept-data-loss", "--url", cluster.nodes[1]["sql_url"]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        for line in process.stdout:
            log_message(line.rstrip())
            # The final plan follows the decision of the pending transactions.
            if "public.payer" in line and not IS_CONTROL:
                cluster.inject_fault("heal")
    if process.returncode != 0:
        cluster.recover_region("eu-west")
    wait_until(lambda: cluster.run_query(1, SELECT_BALANCES), 30, SELECT_BALANCES)
    cluster.inject_fault("heal")
    commit_thread.join(20)
    balances = wait_until(lambda: cluster.run_query(1, SELECT_BALANCES), 30, SELECT_BALANCES)[0]
    log_message(f"balances: {balances}")
    return None if sum(balances) == 200 else f"the balances {balances} sum to {sum(balances)}, expected 200"


run_reproduction(run_scenario)
