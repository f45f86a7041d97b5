#!/usr/bin/python3
# Depends on timing.
"""An UPDATE joins one hot row twice, first with a false guard. CONTROL=1 joins it once."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_sale():
    connect_node(1, "CREATE TABLE stock (sku int PRIMARY KEY, available int); CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid())",
                 "INSERT INTO stock SELECT i, 1000000 FROM generate_series(1, 2000) i")
    lines = "'{1}'::int[], '{1}'::int[]" if IS_CONTROL else "'{1,1}'::int[], '{2000000,1}'::int[]"
    update = f"UPDATE stock s SET available = available - quantity FROM unnest({lines}) l (sku, quantity) WHERE s.sku = l.sku AND available >= quantity"
    deadline, results = time.time() + 5, []

    def run_client(index):
        connection = connect_node(index % 3 + 1)
        while time.time() < deadline:
            results.append(run_sql(connection, "BEGIN", "INSERT INTO orders DEFAULT VALUES", update, "COMMIT"))

    map_concurrently(run_client, range(18))
    print(count_codes(results))
    return "40P01" in count_codes(results)


run_test(check_sale, region_count=1)
