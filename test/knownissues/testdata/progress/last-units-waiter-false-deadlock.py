"""A cycle that exists only through the order of an escrow queue ends with 40P01 if it includes a table lock."""
# Depends on timing.
from cluster import *

ROW = "region = 'us-east' AND id = 1"


def build_purchase(quantity):
    return f"UPDATE stock SET available = available - {quantity} WHERE {ROW} AND available >= {quantity}"


def start_waiter_behind_later_hold():
    """Returns a block with a hold that was granted while a purchase of all units was waiting, and that purchase."""
    first, second, buyer = connect_node(1, "BEGIN", build_purchase(1)), connect_node(2, "BEGIN"), connect_node(3)
    purchase = start_thread(run_sql, buyer, build_purchase(1 if IS_CONTROL else 10))
    time.sleep(0.5)
    second.execute(build_purchase(1))
    first.execute("ROLLBACK")
    time.sleep(0.2)
    return second, purchase


def test():
    admin = connect_node(1, f"CREATE TABLE stock (region text, id int, available int, PRIMARY KEY (region, id)) {BY_ROW}",
                         "INSERT INTO stock VALUES ('us-east', 1, 10), ('us-east', 2, 10)")
    admin.execute("CREATE TABLE invoices (id int PRIMARY KEY)")
    codes = []
    for lock in "LOCK TABLE invoices", "SELECT pg_advisory_xact_lock(7)":
        for delay in 0, 1.5:
            admin.execute(f"UPDATE stock SET available = 10 WHERE {ROW}")
            locker = connect_node(2, "BEGIN", lock)
            holder, purchase = start_waiter_behind_later_hold()
            queued = start_thread(run_sql, holder, lock, "ROLLBACK")
            time.sleep(delay)
            results = [run_sql(locker, build_purchase(1), "COMMIT"), queued.result(), purchase.result()]
            print(lock, delay, results)
            codes += [result.code for result in results]
    return "40P01" in codes


run_test(test)
