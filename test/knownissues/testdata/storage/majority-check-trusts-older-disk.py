#!/usr/bin/python3
"""A voter starts from an older copy with --disk-check majority while the only other holder of a commit is down."""
import sys

sys.dont_write_bytecode = True
from cluster_helper import run_reproduction
from older_disk import lose_commit

run_reproduction(lambda cluster: lose_commit(cluster, runs_elsewhere=False))
