#!/usr/bin/python3
# Depends on timing.
"""1,500 statements wait for a cut-off region. The control has the same request rates without the cut."""
from cut_load import *


def test():
    writes, waits, cores_before, cores_during = run_cut_load(1500, has_cut=not IS_CONTROL)
    print(f"cores of the healthy regions: {cores_before:.2f} before the cut, {cores_during:.2f} during it")
    print("local writes:", dict(Counter(sample.code for sample in writes)), "waiting reads:", dict(Counter(sample.code for sample in waits)))
    print(f"slowest refusal: {max((sample.seconds for sample in waits if sample.code == '58R01'), default=0):.2f} s")
    print(f"slowest local write after the heal: {max(sample.seconds for sample in writes if sample.start > CUT_END):.2f} s")
    return cores_during > 1.1 * cores_before


run_test(test)
