#!/usr/bin/python3
"""One UPDATE gives a row a parent and then changes that parent's key. It cascades where PostgreSQL reports 23503.

CONTROL=1 makes the two changes in separate mutations of one statement.
"""

from cluster_support import IS_CONTROL, Cluster, is_error, run_query, run_reproduction

ONE_MUTATION = """
    UPDATE nodes SET parent_id = CASE id WHEN 1 THEN 2 END, id = CASE id WHEN 2 THEN 9 ELSE id END"""
TWO_MUTATIONS = """
    WITH child AS (UPDATE nodes SET parent_id = 2 WHERE id = 1 RETURNING parent_id)
    UPDATE nodes SET id = 9 WHERE id = (SELECT min(parent_id) FROM child)"""


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON UPDATE CASCADE);
        INSERT INTO nodes VALUES (1, NULL), (2, NULL)""")
    result = run_query(connection, TWO_MUTATIONS if IS_CONTROL else ONE_MUTATION)
    print(f"expected 23503, actual {result}; rows: {run_query(connection, 'SELECT * FROM nodes ORDER BY id')}")
    if is_error(result) and not is_error(result, "23503"):
        raise RuntimeError(f"unexpected error: {result}")
    return not is_error(result)


run_reproduction(check_bug)
