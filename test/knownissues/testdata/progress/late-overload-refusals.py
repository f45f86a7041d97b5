#!/usr/bin/python3
# Depends on timing.
"""3,000 clients overload a node of a region that has two cores. CONTROL=1 uses 150 clients."""
import sys
sys.dont_write_bytecode = True
from cluster import *
import asyncio, random, resource
import asyncpg

WORK = "(SELECT count(*) FROM generate_series(1, 10000))"
REQUESTS = {"read": [f"SELECT v + {WORK} FROM stock WHERE id = {{id}}"], "write": [f"UPDATE stock SET v = v + {WORK} / 10000 WHERE id = {{id}}"],
            "block": ["BEGIN", f"SELECT {WORK}", "UPDATE stock SET v = v + 1 WHERE id = {id}", "COMMIT"]}


async def run_load():
    url, connections = "postgres://buyer@" + list_nodes()[0]["sql_url"].split("@")[1], []
    while len(connections) < (150 if IS_CONTROL else 3000):
        connections += await asyncio.gather(*(asyncpg.connect(url, ssl=False) for _ in range(150)))
    deadline, latencies = time.time() + 15, collections.defaultdict(list)

    async def run_client(index, connection):
        kind = list(REQUESTS)[index % 3]
        while time.time() < deadline:
            await asyncio.sleep(random.uniform(0, 0.4))
            code = "ok"
            try:
                for step, statement in enumerate(REQUESTS[kind]):
                    start = time.time()
                    await connection.execute(statement.format(id=index))
            except asyncpg.PostgresError as error:
                code = error.sqlstate
            latencies[kind, code, step].append(time.time() - start)
            if connection.is_in_transaction():
                await connection.execute("ROLLBACK")

    await asyncio.gather(*(run_client(*client) for client in enumerate(connections)))
    return latencies


def check_overload():
    owner = connect_node(1, "CREATE ROLE buyer LOGIN; CREATE TABLE stock (id int PRIMARY KEY, v int); GRANT ALL ON stock TO buyer",
                         "INSERT INTO stock SELECT i, 0 FROM generate_series(0, 3000) i", "SET admission_control = off")
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    for node in list_nodes():
        subprocess.run(["taskset", "-a", "-p", "-c", cores, str(node["pid"])], check=True, capture_output=True)
    latencies = asyncio.run(run_load())
    for (kind, code, step), values in sorted(latencies.items()):
        print(f"{kind}, {code} at statement {step}: {len(values)}, median {sorted(values)[len(values) // 2]:.2f} s, slowest {max(values):.2f} s")
    print("confirmed writes:", len(latencies["write", "ok", 0] + latencies["block", "ok", 3]), "stored:", run_sql(owner, "SELECT sum(v) FROM stock").value)
    return any(code == "53000" and max(values) > 0.5 for (_, code, _), values in latencies.items())


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_test(check_overload, region_count=1)
