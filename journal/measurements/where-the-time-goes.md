# Where the time goes at the peak

## The question

One machine of 32 cores holds a sixth of the peak, on nodes that share their cores and their disk. So it cannot answer these:

1. At 25,000 checkouts and 300,000 other queries a second, with the full catalog, TLS and `export = all`, how much of the machines' time is computing, sending, disk and waiting?
2. Which messages grow with the number of nodes rather than with the rate?
3. Which machines are the slowest, and why do operations fail there?

45 machines of 8 vCPUs [refused work at 20,000 a second](peak.md#the-first-cluster), and 60 failed 3.2% of the peak. The smallest layout that can hold it is therefore
about 48: 15, 9, 12, 6 and 6 by region. It runs once before the changes for speed, and once after them.
