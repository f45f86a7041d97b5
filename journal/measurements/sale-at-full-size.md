# The sale at full size, with back pressure

## The question

One machine of 32 cores drives a sale by full checkouts at 14,000 a second, so it cannot answer these:

1. At 50,000 a second for 60 s beside the mix, does the confirmed rate hold, now that gateways have [a window for each leader](../design/admission-control.md#a-window-for-each-leader)? [0.4.0 fell from 44,500 to 4,100](peak.md#the-sale).
2. Do other operations fail, also while a zone of the sale's region loses power and returns? Are exactly 200 of 200 units sold?

The sale needs about 100 server cores, the whole mix 80, and their drivers and tunnels about 100. With the hosts' stolen time and a lost zone, that is 57 machines of 8 vCPUs.
