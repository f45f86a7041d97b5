#!/usr/bin/python3
"""1,600 workers dequeue with plain FOR UPDATE, and should keep 80% of the rate of 16. CONTROL=1 uses 16 twice."""
import sys
sys.dont_write_bytecode = True
from cluster import *
import asyncio, resource
import asyncpg

DEQUEUE = """WITH taken AS (DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id)
    INSERT INTO jobs SELECT id + 20000 FROM taken"""


async def measure_rate(worker_count):
    urls, connections, end_times = ["postgres://worker@" + node["sql_url"].split("@")[1] for node in list_nodes()], [], []
    while len(connections) < worker_count:
        connections += await asyncio.gather(*(asyncpg.connect(urls[index % 3], ssl=False) for index in range(16)))
    start = time.time()

    async def run_worker(connection):
        while time.time() < start + 4:
            try:
                await connection.execute(DEQUEUE)
                end_times.append(time.time())
            except asyncpg.InsufficientResourcesError:
                pass

    await asyncio.gather(*map(run_worker, connections))
    rate = sum(start + 1 <= end_time < start + 4 for end_time in end_times) / 3
    print(f"{worker_count} workers: {rate:.0f} dequeues a second")
    return rate


def check_queue():
    connect_node(1, "CREATE ROLE worker LOGIN; CREATE TABLE jobs (id bigint PRIMARY KEY); GRANT ALL ON jobs TO worker",
                 "INSERT INTO jobs SELECT generate_series(1, 20000)")
    base_rate = asyncio.run(measure_rate(16))
    return asyncio.run(measure_rate(16 if IS_CONTROL else 1600)) < 0.8 * base_rate


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_test(check_queue, region_count=1)
