"""A purchase that is rejected in every outcome, and a restock, wait behind a request for the last units."""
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
    holder, purchase = start_waiter_behind_later_hold()
    rejection = start_thread(run_sql, connect_node(1), build_purchase(500))
    restock = start_thread(run_sql, admin, f"UPDATE stock SET available = available + 100 WHERE {ROW}")
    for _ in range(8):
        holder.execute("UPDATE stock SET available = available + 1 WHERE region = 'us-east' AND id = 2")
        time.sleep(1)
    is_blocked = not rejection.done() or not restock.done()
    holder.execute("ROLLBACK")
    print("500 of 10 units:", rejection.result(), "restock:", restock.result(), "last units:", purchase.result())
    return is_blocked


run_test(test, region_count=1)
