#!/usr/bin/python3
# Depends on timing.
"""A sale of one row by single statements with RETURNING and by cross-region blocks, without a fault. CONTROL=1 omits RETURNING."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_sale():
    connect_node(1, f"""CREATE TABLE stock (sku int PRIMARY KEY, available int) WITH (home_region = 'us-west');
        CREATE TABLE orders (region text DEFAULT gateway_region(), id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (region, id)) {BY_ROW}""",
                 "INSERT INTO stock VALUES (1, 1000000)")
    update = "UPDATE stock SET available = available - 1 WHERE sku = 1 AND available >= 1"
    single = update if IS_CONTROL else update + " RETURNING available"
    print([row[0].strip() for row in run_sql(connect_node(1), "EXPLAIN " + single).value if "Lock" in row[0]])
    requests = {"single": [single], "block": ["BEGIN", update, "INSERT INTO orders DEFAULT VALUES", "COMMIT"]}
    clients = [(kind, connect_node(node_id, "SET statement_timeout = '40s'")) for node_id in range(1, 10) for kind in ["single"] * 12 + ["block"] * 4]
    deadline, results = time.time() + 20, collections.defaultdict(list)

    def buy_units(client):
        kind, connection = client
        while time.time() < deadline:
            results[kind].append(run_sql(connection, *requests[kind]))
            time.sleep(0.05)

    map_concurrently(buy_units, clients)
    for kind, answers in results.items():
        print(kind, count_codes(answers), f"slowest {max(answer.seconds for answer in answers)} s; over 5 s: {sum(answer.seconds > 5 for answer in answers)}")
    return any(answer.seconds > 8 for answers in results.values() for answer in answers)


run_test(check_sale)
