#!/usr/bin/python3
"""A voter runs from a copy of its directory, and then from the original while the only other holder of a commit is down."""
import sys

sys.dont_write_bytecode = True
from cluster_helper import run_reproduction
from older_disk import lose_commit

run_reproduction(lambda cluster: lose_commit(cluster, runs_elsewhere=True))
