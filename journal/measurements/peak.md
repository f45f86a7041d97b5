# The whole peak on separate machines

## The question

One machine of 32 cores holds 4,456 checkouts a second, a sixth of the peak. So it cannot answer these:

1. Does a cluster hold 25,000 checkouts and 300,000 other queries a second for 10 minutes with no failure, and on how many cores (goal 60)?
   [The last attempt](separate-machines.md#the-peak-for-10-minutes-no-collapse-but-2-of-operations-failed) refused 2.0% of its operations, without TLS, export or much history.
2. Do a sale of 50,000 full checkouts a second, a repricing, a backup, the loss of a leader or a zone, and the recovery of a region work at that size?

The layout is the last attempt's 45 nodes, whose busiest machines were already short of processors, so a smaller one would not answer the first question.
A first cluster looks for what limits the rate. A second runs the final code.
