#!/usr/bin/python3
# Depends on timing.
"""12,000 statements wait for one row until lock_timeout, while a client updates another row. CONTROL=1 uses 500."""
import sys
sys.dont_write_bytecode = True
from cluster import *
import re, resource, socket, struct

WAITER_COUNT = 500 if IS_CONTROL else 12000
os.environ["GOMEMLIMIT"] = "4GiB"


def open_socket(port):
    client = socket.create_connection(("127.0.0.1", port), timeout=20)
    body = b"\0\3\0\0user\0buyer\0database\0defaultdb\0\0"
    client.sendall(struct.pack("!I", len(body) + 4) + body)
    reply = b""
    while not reply.endswith(b"Z\0\0\0\5I"):
        chunk = client.recv(4096)
        assert chunk, reply
        reply += chunk
    return client


def check_other_row():
    update = "UPDATE stock SET v = v * 2 % 7 WHERE id = 1"
    holder = connect_node(1, """CREATE ROLE buyer LOGIN; ALTER ROLE buyer SET lock_timeout = '8s';
        CREATE TABLE stock (id int PRIMARY KEY, v int); GRANT ALL ON stock TO buyer""", "INSERT INTO stock VALUES (1, 1), (2, 1)", "BEGIN", update)
    prober, probes = connect_node(2), []
    ports = [int(re.search(r":(\d+)/", node["sql_url"])[1]) for node in list_nodes()]
    waiters = [open_socket(ports[index % 3]) for index in range(WAITER_COUNT)]
    for index, waiter in enumerate(waiters):
        waiter.sendall(b"Q" + struct.pack("!I", len(update) + 5) + update.encode() + b"\0")
        if index % 30 == 0:
            time.sleep(0.01)
    deadline = time.time() + 15
    while time.time() < deadline:
        probes.append(run_sql(prober, "UPDATE stock SET v = v + 1 WHERE id = 2"))
    holder.close()
    slowest = max(probes, key=lambda probe: probe.seconds)
    print("updates of the other row:", count_codes(probes), "slowest:", slowest)
    return slowest.seconds > 3


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_test(check_other_row, region_count=1)
