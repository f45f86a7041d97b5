#!/usr/bin/python3
"""Checks an encrypted archive in S3 under the shop's load, with kills, pauses, cuts, range moves and a repricing.

Usage: archive-restores.py BINARY NEW_DIRECTORY. It needs minio and python3-psycopg, and takes about 10 minutes. SEED selects the faults.

1. Restores to random moments must agree with the shop's order log, and pass `workload check shop`.
2. Restores to the timestamps of snapshots that were read during the run must have exactly their rows.
3. `region recover --backup LOCATION` must return the rows of a wiped region that have no other copy.
4. No table, log, HTTP endpoint, command output, feed or stored object may have a credential or the encryption key.
"""
import base64
import glob
import itertools
import os
import random
import secrets
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
import uuid

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../knownissues/testdata/regions"))
from cluster_helper import Cluster, find_free_port, format_timestamp, log_message, run_reproduction, wait_until

RUN_SECONDS, MOMENT_COUNT, CLOCK_BOUND_SECONDS = 150, 20, 0.05
TABLES = ["products", "stock", "orders", "order_lines", "cart_items", "stock_adjustments"]
ARCHIVE, BACKUP = "s3://backups/archive", "s3://backups/backup"
# loggedOrder of internal/tools/workload/shop.
LOGGED_ORDER, REJECTED, ACKNOWLEDGED = struct.Struct("<16sqQBBq?q"), 1, 3
generator = random.Random(os.environ.get("SEED", "1"))
credentials = {name: secrets.token_hex(10) for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]}
encryption_key = secrets.token_bytes(32)
command_outputs = []


def run_command(cluster, node_id, *arguments, check=True):
    result = cluster.run_command(*arguments, "--url", cluster.nodes[node_id]["sql_url"], check=check, timeout=600)
    command_outputs.append(result.stdout.encode())
    return result


def start_minio(directory):
    os.makedirs(f"{directory}/objects/backups")
    address = f"127.0.0.1:{find_free_port()}"
    os.environ.update(credentials, AWS_ENDPOINT_URL=f"http://{address}", AWS_SESSION_TOKEN="")
    return subprocess.Popen(["minio", "server", "--quiet", "--address", address, f"{directory}/objects"], env={
        "PATH": os.environ["PATH"], "HOME": directory, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
        "MINIO_ROOT_USER": credentials["AWS_ACCESS_KEY_ID"], "MINIO_ROOT_PASSWORD": credentials["AWS_SECRET_ACCESS_KEY"]})


def digest_tables(connection, tables=TABLES, condition="true"):
    digest = "SELECT count(*), sum(('x' || left(md5(t::text), 15))::bit(60)::bigint) FROM {} t WHERE {}"
    return {table: connection.execute(digest.format(table, condition)).fetchone() for table in tables}


def record_snapshots(cluster, snapshots, is_finished):
    for node_id in itertools.cycle(cluster.nodes):
        if is_finished.wait(1):
            return
        try:
            with cluster.open_connection(node_id) as connection:
                connection.execute("SET statement_timeout = '8s'; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
                digests = digest_tables(connection)
                snapshots[connection.execute("SELECT read_timestamp()").fetchone()[0].isoformat()] = digests
        except psycopg.Error as error:
            log_message(f"no snapshot on node {node_id}:", error.sqlstate)


def inject_faults(cluster, end_time):
    while time.time() < end_time:
        for kind in generator.sample(["kill", "pause", "isolate", "move", "move"], 5):
            node_id = generator.choice(list(cluster.nodes))
            region, undo = cluster.nodes[node_id]["region"], {"kill": ["restart", node_id], "pause": ["resume", node_id], "isolate": ["heal"]}
            log_message(kind, "node", node_id, "of", region)
            if kind == "move":
                table, key = generator.choice(["orders", "stock"]), generator.randrange(2000)
                try:
                    for function in ["split_range", "move_range"]:
                        cluster.run_query(node_id, f"SELECT regionsql.{function}('{table}', '{region}', {key})")
                except psycopg.Error as error:
                    log_message("no move:", error)
            else:
                cluster.inject_fault(kind, region if kind == "isolate" else node_id)
                time.sleep(generator.uniform(2, 5))
                cluster.inject_fault(*undo[kind])
            time.sleep(generator.uniform(1, 4))


def run_shop(cluster):
    """Returns the digests of the snapshots by their timestamps."""
    snapshots, is_finished = {}, threading.Event()
    sampler = threading.Thread(target=record_snapshots, args=(cluster, snapshots, is_finished), daemon=True)
    sampler.start()
    with subprocess.Popen([cluster.binary, "workload", "run", "reprice", "--cluster", f"{cluster.cluster_directory}/cluster.json",
                           "--rate", "150", "--duration", f"{RUN_SECONDS}s"], stderr=subprocess.DEVNULL) as shop:
        time.sleep(10)
        inject_faults(cluster, time.time() + RUN_SECONDS - 30)
    is_finished.set()
    sampler.join()
    if shop.returncode != 0:
        raise RuntimeError(f"the shop exited with status {shop.returncode}")
    return snapshots


def read_orders(connection):
    """Returns the start of each order's transaction, and the order with its lines, by its identifier."""
    return {row[0]: row[1:] for row in connection.execute(
        "SELECT order_id, extract(epoch FROM created_at)::float8, total, array_agg(l::text ORDER BY sku) "
        "FROM orders LEFT JOIN order_lines l USING (region, shopper_id, order_id) GROUP BY 1, 2, 3")}


def check_orders(cluster, moment, restored, final):
    """Returns the violations, and the number of orders whose commit was concurrent with moment."""
    violations, concurrent_count = [f"order {key} differs" for key in restored if restored[key] != final.get(key)], 0
    for path in glob.glob(f"{cluster.cluster_directory}/workload/*.orders"):
        with open(path, "rb") as file:
            for raw_id, _, _, outcome, _, _, _, finish_nanoseconds in LOGGED_ORDER.iter_unpack(file.read()):
                key = uuid.UUID(bytes=raw_id)
                if outcome == ACKNOWLEDGED and finish_nanoseconds / 1e9 < moment - CLOCK_BOUND_SECONDS:
                    is_expected = True
                elif outcome == REJECTED or key not in final or final[key][0] > moment + CLOCK_BOUND_SECONDS:
                    is_expected = False
                else:
                    concurrent_count += 1
                    continue
                if (key in restored) != is_expected:
                    violations.append(f"order {key} is {'missing' if is_expected else 'unexpected'}")
    return violations, concurrent_count


def check_restores(cluster, key_flag, moments, snapshots):
    with cluster.open_connection(1) as connection:
        final = read_orders(connection)
    violations = []
    for index, as_of in enumerate([*moments, *snapshots]):
        target = Cluster(cluster.binary, f"{cluster.directory}/restore{index}")
        try:
            target.start_nodes(nodes_per_region=1)
            run_command(target, 1, "restore", key_flag, "--as-of", as_of, ARCHIVE)
            with target.open_connection(1) as connection:
                if as_of in snapshots:
                    digests = digest_tables(connection)
                    found, detail = [f"table {table} differs" for table in TABLES if digests[table] != snapshots[as_of][table]], "snapshot"
                else:
                    restored = read_orders(connection)
                    found, concurrent_count = check_orders(cluster, moments[as_of], restored, final)
                    check = target.run_command("workload", "check", "shop", "--cluster", f"{target.cluster_directory}/cluster.json", check=False)
                    found += [check.stdout] * (check.returncode != 0)
                    detail = f"{len(restored)} orders, {concurrent_count} concurrent"
        finally:
            target.stop_nodes()
        log_message(as_of, detail, found[:5] or "ok")
        violations += [f"{as_of}: {violation}" for violation in found[:5]]
    return violations


def read_exposed_data(cluster):
    """Yields a name and the content of everything that a user can read without the data directory of a node."""
    for node_id, node in cluster.nodes.items():
        with cluster.open_connection(node_id) as connection:
            for (name,) in connection.execute("SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'v') "
                                              "AND relnamespace::regnamespace::text IN ('regionsql', 'pg_catalog')").fetchall():
                yield name, repr(connection.execute(f"SELECT t::text FROM {name} t").fetchall()).encode()
        url = urllib.parse.urlsplit(node["status_url"])
        headers = {"Authorization": "Basic " + base64.b64encode(f"{url.username}:{url.password}".encode()).decode()}
        for path in ["status.json", "metrics", "debug/pprof/goroutine?debug=2"]:
            yield path, urllib.request.urlopen(urllib.request.Request(f"{node['http_url']}/{path}", headers=headers)).read()
    yield "the feed", b"".join(row[0] for row in cluster.run_query(
        1, "SELECT data FROM pg_logical_slot_peek_binary_changes('shop', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')"))


def find_secrets(sources):
    patterns = [value.encode() for value in credentials.values()] + [encryption_key]
    patterns += [encode(pattern) for pattern in patterns for encode in [base64.b64encode, base64.b16encode, lambda data: data.hex().encode()]]
    sources = list(sources)
    log_message(f"searched {len(sources)} sources with {sum(len(content) for _, content in sources)} bytes for secrets")
    return [f"{name} has a secret" for name, content in sources if any(pattern in content for pattern in patterns)]


def read_files(cluster):
    for pattern in ["**/logs/*", "objects/backups/**", "*.backup"]:
        for path in filter(os.path.isfile, glob.glob(f"{cluster.directory}/{pattern}", recursive=True)):
            with open(path, "rb") as file:
                yield path, file.read()
    yield "the output of a command", b"".join(command_outputs)


def check_region_recovery(cluster, key_flag):
    def digest_region():
        with cluster.open_connection(1) as connection:
            return digest_tables(connection, TABLES[1:], "region = 'eu-west'")

    run_command(cluster, 1, "backup", key_flag, BACKUP)
    expected = digest_region()
    cluster.replace_nodes(cluster.list_region_nodes("eu-west"))
    result = run_command(cluster, 1, "region", "recover", "eu-west", "--accept-data-loss", "--accept-partial-transactions", "--backup", BACKUP, key_flag)
    log_message(result.stdout)
    cluster.run_command("workload", "check", "shop", "--cluster", f"{cluster.cluster_directory}/cluster.json")
    return [] if "the backup" in result.stdout and digest_region() == expected else ["the recovered region differs from the backup"]


def run_scenario(cluster):
    cluster.start_nodes()
    with open(f"{cluster.directory}/key", "w") as file:
        file.write(encryption_key.hex())
    key_flag, minio = f"--encryption-key-file={file.name}", start_minio(cluster.directory)
    try:
        cluster.run_command("workload", "init", "shop", "--cluster", f"{cluster.cluster_directory}/cluster.json",
                            "--products", 4000, "--orders", 6000, "--shoppers", 6000)
        cluster.run_query(1, "CREATE PUBLICATION shop FOR ALL TABLES")
        cluster.run_query(1, "SELECT pg_create_logical_replication_slot('shop', 'pgoutput')")
        run_command(cluster, 1, "archive", "start", "--base-interval=1m", key_flag, ARCHIVE)
        wait_until(lambda: cluster.run_query(1, "SELECT 1 FROM regionsql.jobs WHERE kind = 'backup' AND state = 'succeeded'"), 120, "a base backup")
        start_time = time.time()
        snapshots = run_shop(cluster)
        moments = sorted(generator.uniform(start_time, time.time()) for _ in range(MOMENT_COUNT))
        log_message(run_command(cluster, 1, "archive", "status").stdout, f"{len(snapshots)} snapshots")
        violations = find_secrets(read_exposed_data(cluster))
        run_command(cluster, 1, "backup", f"{cluster.directory}/plain.backup")
        violations += check_region_recovery(cluster, key_flag)
        log_message(run_command(cluster, 1, "archive", "stop").stdout)
        snapshots = dict(sorted(generator.sample(list(snapshots.items()), min(len(snapshots), MOMENT_COUNT))))
        violations += check_restores(cluster, key_flag, {format_timestamp(moment): moment for moment in moments}, snapshots)
        return "\n".join(violations + find_secrets(read_files(cluster)))
    finally:
        minio.kill()


run_reproduction(run_scenario)
