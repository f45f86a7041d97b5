#!/usr/bin/python3
# Depends on timing.
"""A statement of many remote lookups gets 58R01 at 5% packet loss, although each lookup is answered.

CONTROL=1 loses no packets.
"""

from cluster_support import IS_CONTROL, TOPOLOGY, BackgroundQuery, Cluster, is_error, run_reproduction

CLIENT_COUNT, LOOKUP_COUNT = 6, 50
TOPOLOGY["rtt_ms"]["us-east"]["us-west"] = 240


def check_bug(cluster: Cluster) -> bool:
    cluster.connect("us-east").execute("""
        CREATE TABLE links (id int PRIMARY KEY, next_id int) WITH (home_region = 'us-east', read_replicas = 0);
        INSERT INTO links SELECT id, id + 1 FROM generate_series(1, 5000) id""")
    connections = [cluster.connect("us-west") for _ in range(CLIENT_COUNT)]
    for connection in connections:
        # Outside a block the whole statement would be forwarded to the home region.
        connection.execute("BEGIN; SET unavailable_timeout = '2s'")
    cluster.inject_fault("loss", 0 if IS_CONTROL else 5)
    queries = [BackgroundQuery(connection, f"""
        WITH RECURSIVE chain (id) AS (
            SELECT 1 UNION ALL SELECT (SELECT next_id FROM links WHERE links.id = chain.id) FROM chain WHERE id < {LOOKUP_COUNT})
        SELECT count(*) FROM chain""") for connection in connections]
    results = [query.wait_for_result() for query in queries]
    print(f"expected [({LOOKUP_COUNT},)] each, actual {results}")
    return any(is_error(result, "58R01") for result in results)


run_reproduction(check_bug)
