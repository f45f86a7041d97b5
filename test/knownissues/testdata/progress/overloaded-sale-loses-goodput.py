#!/usr/bin/python3
"""A sale by full checkouts at four times its capacity should keep 80% of that, with refusals within 500 ms at p99."""
import sys
sys.dont_write_bytecode = True
from overload import *

run_test(lambda: misses_overload_goals("sale", "flash sale confirmed", 150), region_count=3)
