#!/usr/bin/python3
# Depends on timing.
"""Workers that wait for one row lock make an idle cluster refuse every SKIP LOCKED query of their group."""
from cluster import *


def test():
    holder = connect_node(1, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 1000)",
                          "CREATE TABLE mails (id int PRIMARY KEY)", "INSERT INTO mails SELECT generate_series(1, 1000)",
                          "CREATE TABLE accounts (id int PRIMARY KEY, note text)", "INSERT INTO accounts VALUES (1, '')")
    connections = [connect_node(1) for _ in range(140)]
    time.sleep(2)
    run_sql(holder, "BEGIN", "SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
    workers = []
    for index, connection in enumerate(connections[:60]):
        dequeue = f"SELECT id FROM jobs WHERE id = {index + 1} FOR UPDATE" if IS_CONTROL else "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
        workers.append(start_thread(run_sql, connection, "BEGIN", dequeue, "UPDATE accounts SET note = 'x' WHERE id = 1", "COMMIT"))
        time.sleep(0.02)
    time.sleep(1)
    other = [run_sql(connections[-1], "SELECT id FROM mails LIMIT 1 FOR UPDATE SKIP LOCKED") for _ in range(3)]
    own = run_sql(holder, "SELECT id FROM mails LIMIT 1 FOR UPDATE SKIP LOCKED", "COMMIT")
    results = [worker.result() for worker in workers]
    print("another table:", other, "\nthe lock holder:", own, "\nworkers:", count_codes(results))
    return any(result.code == "53000" for result in [*other, own, *results])


run_test(test, 1)
