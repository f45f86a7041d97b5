#!/usr/bin/python3
"""A client fetches one row of a query that tries advisory locks, and unlocks it. Other locks stay held.

CONTROL=1 runs only the query that 6c4c2e0 has fixed.
"""

import asyncio

import asyncpg

from cluster_support import IS_CONTROL, run_reproduction

QUERIES = [
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id)",
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) FOR UPDATE",
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) FOR UPDATE SKIP LOCKED",
    "SELECT id, (SELECT name FROM queues WHERE queues.id = queue_id) FROM jobs WHERE pg_try_advisory_lock(id)",
    "SELECT queue_id FROM jobs WHERE pg_try_advisory_lock(queue_id)",
]


async def check_bug(url):
    connection = await asyncpg.connect(url)
    await connection.execute("""CREATE TABLE jobs (id int PRIMARY KEY, queue_id int);
                                CREATE TABLE queues (id int PRIMARY KEY, name text)""")
    await connection.execute("INSERT INTO jobs SELECT generate_series(1, 6), 1")
    has_bug = False
    for query in QUERIES[:1] if IS_CONTROL else QUERIES:
        async with connection.transaction():
            row = await (await connection.cursor(query)).fetchrow()
            await connection.execute("SELECT pg_advisory_unlock($1)", row[0])
        held = await connection.fetchval(
            "SELECT array(SELECT objid::int FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1)")
        print(f"{query}: expected no locks after COMMIT, actual {held}")
        has_bug |= bool(held)
        await connection.execute("SELECT pg_advisory_unlock_all()")
    return has_bug


run_reproduction(lambda cluster: asyncio.run(check_bug(cluster.list_nodes("us-east")[0]["sql_url"])))
