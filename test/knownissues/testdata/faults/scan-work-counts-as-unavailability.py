#!/usr/bin/python3
# Depends on timing.
"""Concurrent default scans of another region's rows, without any fault. The control scans in the home region."""
from cluster import *


def test():
    create_tables()
    connect(7).execute("INSERT INTO stock SELECT 'eu-west', k, 0 FROM generate_series(101, 1000000) k")
    time.sleep(8)
    clients = [(node, "SELECT sum(v) FROM stock WHERE region = 'eu-west'") for node in ((7, 8, 9) if IS_CONTROL else (1, 2, 3))] * 6
    samples = sum(record_clients(clients, lambda: time.sleep(8), "SET unavailable_timeout = '500ms'"), [])
    codes = Counter(sample.code for sample in samples)
    print(f"results: {dict(codes)}; slowest {max(sample.seconds for sample in samples):.1f} s")
    return codes["58R01"] > 0


run_test(test)
