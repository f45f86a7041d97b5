# The sale at full size, with back pressure

## The question

One machine of 32 cores drives a sale by full checkouts at 14,000 a second, so it cannot answer these:

1. At 50,000 a second for 60 s beside the mix, does the confirmed rate hold, now that gateways have [a window for each leader](../design/admission-control.md#a-window-for-each-leader)? [0.4.0 fell from 44,500 to 4,100](peak.md#the-sale).
2. Do other operations fail, also while a zone of the sale's region loses power and returns? Are exactly 200 of 200 units sold?

The sale needs about 100 server cores, the whole mix 80, and their drivers and tunnels about 100. With the hosts' stolen time and a lost zone, that is 57 machines of 8 vCPUs.

## The answer

**The sale no longer collapses, and exactly 200 of 200 units were sold. The goal is still missed:** other operations got `53000`, and the rate fell for some seconds in a fault.
The windows alone did not prevent the collapse. That took [two more fixes](../bugs/holds-starve-their-outcomes.md).

## Method

The machines are those of [the peak](where-the-time-goes.md#method), with processors of family 25: 15, 12, 15, 6 and 9 by region. One that lost 0.8 vCPUs under a busy loop was replaced; the others lost up to 0.6 then, and up to 5 under load.
Nodes had TLS, `--export all`, `--cache-size 3GiB` and `GOMAXPROCS=5`, or 6 in us-east. The shop had 400,000 products. Every figure is a single run.

```sh
# Each run also has --cluster, --json, --region, --shard-count, --shard-index and --start-at.
regionsql workload run shop --rate 20000 --warmup 0s --duration 100s    # before E and 0.4.0: 12500 for 55s
regionsql workload run flash-sale --full-checkouts --units 0 --attempt-rate 50000 --rate 2500 --warmup 0s --duration 80s
regionsql workload check shop --cluster cluster.json --log-dir all-logs
```

The sale takes the last 60 s. A zone of us-east loses power about 21 s into it, and restarts at 36 s. Its five machines run no driver in any sale, so **no client lost its connection**.
A temporary patch made the driver count failures by operation and SQLSTATE, and gave the check more sessions.

| Run | Build | Mix | Groups of the five rows | The lost zone led |
| --- | --- | --- | --- | --- |
| A | 6c675e4c | A tenth | 1 | No fault |
| B | With both fixes | A tenth | 2, and 5 at the end | No fault |
| C | The same | A tenth | 5 | Three of those groups |
| D | The same | **The whole peak** | 5 | Three of them |
| E | 42e07c83 with both fixes, on a new cluster | A tenth | 1; 2 from 17 s; 4 at the end | One of the two, and the global group |

Placement divided the rows by itself. So **E is what an unannounced sale gets**, and C is a repeated one.

## Deep stock

Thousands confirmed a second. The first period includes the time that the first buyers take to check out.

| From second | 0 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 | 40 | 44 | 48 | 52 | 56 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 33.5 | 39.0 | 20.6 | 8.2 | 6.9 | 4.8 | 6.4 | 4.1 | 5.0 | 5.4 | 5.3 | 5.5 | 8.0 | 5.8 | 5.1 | **11.0** |
| B | 33.2 | 47.9 | 49.9 | 46.1 | 39.6 | 46.9 | 48.4 | 46.5 | 46.7 | 49.7 | 48.5 | 51.0 | 48.2 | 49.0 | 45.2 | 47.3 |
| C | 35.8 | 49.5 | 48.3 | 49.1 | 49.6 | 42.4 | 50.9 | 50.9 | 49.7 | 49.4 | 48.5 | 48.8 | 48.6 | 49.2 | 49.0 | 48.6 |
| D | 24.0 | 36.1 | 35.7 | 37.3 | 36.2 | 34.0 | 37.4 | 31.7 | 31.4 | 22.4 | 23.7 | 40.8 | 36.2 | 38.2 | 36.4 | **34.8** |
| E | 27.1 | 34.0 | 36.5 | 35.4 | 33.9 | 21.2 | 28.0 | 39.7 | 47.8 | 35.6 | 31.6 | 21.8 | 43.0 | 47.1 | 45.9 | **35.9** |

One group confirms about 35,000 a second. The low periods of E coincide with the power loss and with the return of the leaderships, the global one at 44 s. The one of B coincides with two range moves.

| | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| Sale's checkouts refused, of 3.0 million | 2,327,822 | 94,053 | 39,538 | 267,855 | 752,484 |
| Their p99, ms: the driver of the median refusal; the worst driver | 356; 3,166 | 1,683; 4,768 | 1,575; 2,879 | 5,091; 10,658 | 2,279; 4,102 |
| Other operations refused in us-east | 38,400 | 0 | 0 | 1,047,710 | 761 |
| In the buyers' regions, with the buyers' carts | 3,131 | 63,054 | 41,023 | 2,753,175 | 114,017 |
| Checkouts abandoned after a failed add to cart | 6,710 | 56,286 | 32,427 | 1,115,944 | 82,823 |
| `58R01` | 11,514 | 0 | 0 | 323 | 0 |
| Timeouts; no idle connection in the driver | 1,193; 0 | 0; 3,089 | 0; 0 | 11; 179,533 | 4; 0 |
| All operations, millions | 11.6 | 11.5 | 11.5 | 32.6 | 11.5 |
| Of 456 vCPUs: servers; drivers; stolen | 85; 34; 62 | 112; 36; 66 | 114; 37; 66 | 173; 56; 64 | 105; 37; 88 |
| The network's round trip in a region: median; p99, ms | 2.9; 29 | 3.8; 34 | 4.0; 33 | 5.2; 47 | 4.8; 40 |

A refusal's time counts from its scheduled start, so it includes the lateness of the buyer's earlier steps. **The goal of 500 ms is missed.**
In E, round trips to us-east had medians of 82, 94, 123 and 164 ms, and p99s of 107, 146, 150 and 197.

| `53000` in C; in E | us-east | us-west | eu-west | sa-east | ap-northeast |
| --- | --- | --- | --- | --- | --- |
| The sale's checkout | | 4,622; 182,233 | 15,327; 269,424 | 6,603; 106,880 | 12,986; 193,947 |
| Add to cart | 0; 10 | 1,498; 8,759 | 13,290; 54,988 | 7,768; 3,627 | 9,871; 15,439 |
| View cart | 0; 0 | 83; 1,262 | 3,748; 17,289 | 395; 179 | 2,018; 2,220 |
| Local checkout | 0; 225 | 36; 154 | 143; 647 | 86; 74 | 145; 283 |
| Cross-region checkout | 0; 40 | 6; 280 | 35; 348 | 10; 113 | 33; 195 |
| Product page | 0; 486 | 10; 255 | 876; 4,446 | 3; 22 | 369; 768 |
| Other reads | 0; 0 | 5; 149 | 389; 2,200 | 16; 12 | 190; 308 |

The four timeouts of E were in eu-west: three checkouts of the sale, and one cross-region checkout. Its failures in us-east all came in the 8 s from the power loss or the 12 s from the restart.
In C, two machines that lost 4.0 and 3.6 vCPUs had half of all failures. Each driver stays on its node.

**D overloaded the gateways.** Most refusals were for a node's own processors, and us-east, with clients on ten nodes, refused some before the sale. Local checkouts fell from 22,000 to 16,000 a second, and to 12,000 in the fault.
Of its `58R01`, 322 were in us-east: 217 local checkouts, 96 product pages and 9 cross-region checkouts. So the sale beside the whole peak needs more machines, and is not shown.

## 200 units

With the setup and the fault of C, **exactly 200 were confirmed**, within 2 s, and all five rows ended at 0. The power loss came long after the last unit.
"Sold out" answered 2,981,335 attempts, with a p99 of 602 ms at the median machine and **1,162** at the worst. `53000` refused 1,828 attempts, with a p99 of 405 ms, and 88 other operations in us-east, all while the zone was down. The hosts withheld 87 vCPUs.

## The checks

No driver of these runs saw a wrong answer. `check shop` passed on both clusters: on 15,528,289 acknowledged, 9,138,994 rejected and 2,562 unknown orders after A to D, the sale of 200 units and the trials of the fixes, and on 2,915,893, 767,676 and 4 after E.

## 0.4.0

It ran like E on the same machines, from which the hosts withheld 68 vCPUs. Its five rows stayed in one group, whose leader was not in the lost zone. That node's copy of the global log fell **52 s** behind, and the group had **860,000** unresolved attempts at the end.
The drivers counted 1,640,287 failed operations, against 950,089 in E, and the mix committed about 1,750 checkouts a second during the sale, of 2,500.
**We have no confirmed rate:** 90 s after the load, no driver had finished reading the final stock, which precedes its report. `check shop` did not run.
