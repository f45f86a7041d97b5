#!/usr/bin/python3
"""A portal with FOR UPDATE in a subquery returns a row that its transaction has since deleted.

CONTROL=1 locks the rows in the outer query.
"""

import asyncio

import asyncpg

from cluster_support import IS_CONTROL, run_reproduction

QUERY = "SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE"


async def check_bug(url):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
    async with connection.transaction():
        cursor = await connection.cursor(QUERY if IS_CONTROL else f"SELECT id FROM ({QUERY}) claimed")
        await cursor.fetchrow()
        await connection.execute("DELETE FROM jobs WHERE id = 3")
        actual = [row[0] for row in await cursor.fetch(5)]
    print(f"remaining rows: expected [2], actual {actual}")
    return actual != [2]


run_reproduction(lambda cluster: asyncio.run(check_bug(cluster.list_nodes("us-east")[0]["sql_url"])))
