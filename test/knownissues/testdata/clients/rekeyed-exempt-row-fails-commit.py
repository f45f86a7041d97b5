#!/usr/bin/python3
"""COMMIT fails with 23503 for a deleted row, if its block also changes the primary key of an exempt row with that key.

CONTROL=1 omits the update.
"""

from cluster_support import IS_CONTROL, run_query, run_reproduction


def check_bug(cluster):
    connection = cluster.connect("us-east")
    connection.execute("""
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY, parent int, note text);
        INSERT INTO children VALUES (1, 5);
        ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents DEFERRABLE INITIALLY DEFERRED NOT VALID""")
    update = "" if IS_CONTROL else "UPDATE children SET id = 3;"
    result = run_query(connection,
                       f"BEGIN; INSERT INTO children VALUES (2, 5); DELETE FROM children WHERE id = 2; {update} COMMIT")
    print(f"expected COMMIT, actual {result}")
    return result != "COMMIT"


run_reproduction(check_bug)
