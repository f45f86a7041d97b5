#!/usr/bin/python3
# Depends on timing.
"""After a short slowdown of a leader, sessions that wait for one row lock keep its window full."""
from cluster import *


def test():
    setup = connect_node(1, "CREATE TABLE accounts (id int PRIMARY KEY, note text)", "INSERT INTO accounts SELECT generate_series(0, 1000), ''")
    time.sleep(3)
    leader = setup.execute("SELECT * FROM regionsql.ranges").fetchall()
    names = [column.name for column in setup.execute("SELECT * FROM regionsql.ranges").description]
    leader = next(row for row in leader if "accounts" in str(row))[next(i for i, name in enumerate(names) if "leader" in name)]
    gateway = leader % 3 + 1
    holder, *connections = [connect_node(gateway) for _ in range(410)]
    time.sleep(2)
    run_sql(holder, "BEGIN", "UPDATE accounts SET note = 'h' WHERE id = 0")
    waiters = [start_thread(run_sql, c, "UPDATE accounts SET note = 'w' WHERE id = 0") for c in connections[:0 if IS_CONTROL else 400]]
    time.sleep(1)
    start, log = time.time(), []

    def run_writer(index):
        while time.time() < start + 12:
            log.append((time.time() - start, run_sql(connections[400 + index], f"UPDATE accounts SET note = 'o' WHERE id = {index + 1}")))
            time.sleep(0.02)

    writers = [start_thread(run_writer, index) for index in range(8)]
    time.sleep(1)
    inject_fault("node-delay", leader, "80ms")
    time.sleep(0.3)
    inject_fault("node-delay", leader, "0")
    healed_at = time.time() - start
    time.sleep(0.3)
    own = run_sql(holder, "COMMIT")
    [writer.result() for writer in writers]
    refusals = [round(at - healed_at, 1) for at, result in log if result.code == "53000"]
    print("the holder's COMMIT:", own, "\nother rows:", count_codes(result for _, result in log), "refused at", sorted(set(refusals)),
          "\nwaiters:", count_codes(waiter.result() for waiter in waiters))
    return own.code == "53000" or any(at > 0.3 for at in refusals)


run_test(test, 1)
