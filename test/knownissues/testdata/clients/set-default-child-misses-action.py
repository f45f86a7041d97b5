#!/usr/bin/python3
"""With region_from, a child that SET DEFAULT gives to a deleted parent in another region misses that parent's action.

The statement gets 23503, where PostgreSQL sets the child's key to NULL. CONTROL=1 puts both parents in one region.
"""

from cluster_support import IS_CONTROL, Cluster, run_query, run_reproduction


def check_bug(cluster: Cluster) -> bool:
    connection = cluster.connect("us-east")
    connection.execute(f"""
        CREATE TABLE p (k int PRIMARY KEY, r text) WITH (locality = 'regional_by_row', region_column = 'r');
        CREATE TABLE c (p int DEFAULT 5 REFERENCES p ON DELETE SET NULL ON UPDATE SET DEFAULT, r text)
            WITH (locality = 'regional_by_row', region_column = 'r', region_from = 'p');
        INSERT INTO p VALUES (2, 'us-east'), (5, '{"us-east" if IS_CONTROL else "eu-west"}');
        INSERT INTO c (p) VALUES (2)""")
    result = run_query(connection, """
        WITH renamed AS (UPDATE p SET k = 7 WHERE k = 2 RETURNING k)
        DELETE FROM p WHERE k = 5 AND (SELECT count(*) FROM renamed) = 1; SELECT p FROM c""")
    print(f"expected [(None,)], actual {result}")
    return result != [(None,)]


run_reproduction(check_bug)
