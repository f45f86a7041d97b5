#!/usr/bin/python3
"""On a node that is short of memory, an escrow UPDATE that returns a row of 2 MB fails with 53200 although it has committed.

With CONTROL=1, RETURNING omits the counter, so the row is encoded before the commit."""

import os
import sys

sys.dont_write_bytecode = True
from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

os.environ["GOMEMLIMIT"] = "256MiB"
UPDATE = f"UPDATE documents SET views = views + 1 WHERE id = 1 RETURNING {'body' if IS_CONTROL else '*'}"
# Together the cursors exceed 80% of GOMEMLIMIT. Each allocates less than 1 MiB, and so is never refused.
CURSOR_COUNT, CURSOR_BYTES = 850, 260_000


def check_failed_update(cluster: Cluster, region: str) -> bool:
    """Returns whether an UPDATE through the node of region fails with 53200 and commits."""
    client, cursor_owner = cluster.connect(region), cluster.connect(region)
    initial_views = client.execute("SELECT views FROM documents").fetchone()[0]
    for index in range(CURSOR_COUNT):
        cursor_owner.execute(f"DECLARE c{index} CURSOR WITH HOLD FOR SELECT repeat('x', {CURSOR_BYTES})")
    result = run_query(client, UPDATE)
    cursor_owner.execute("CLOSE ALL")
    increment = client.execute("SELECT views FROM documents").fetchone()[0] - initial_views
    print(f"{region}: {result if is_error(result) else 'success'}; views increased by {increment}")
    return is_error(result, "53200") and increment > 0


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, views int, body text)")
    connection.execute("INSERT INTO documents VALUES (1, 0, repeat('x', 2000000))")
    # The node of us-west forwards the statement.
    return any([check_failed_update(cluster, region) for region in ("us-west", "us-east")])


run_reproduction(check_bug)
