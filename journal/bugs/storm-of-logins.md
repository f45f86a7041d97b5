# A storm of logins let few of them finish

**Found by** a model, reading the code after the driver's own logins had timed out together.

**How it showed.** One node with TLS had a quarter of a core. 3,000 clients connected with a timeout of 2 s, and tried again after 200 ms. After 18 s, 544 had logged in.

**Cause.** All handshakes ran at once, so each took longer than its client waited.

**Fix.** While over 16 are under way, four per processor start in each pass through the node's ready work. Once one has waited for 500 ms the newest go first, and those whose client has gone are dropped.
All 3,000 then logged in within 14 s. The slowest write of an open session fell from 0.6 to 1.0 s to about 0.4 s. Each figure is one run on shared cores.

A limit on concurrent handshakes was not built, because slow clients would hold its slots.

**Test.** `TestStormOfLoginsWastesFewOfThem`.

**Left.** With 8,000 such clients, 771 logged in within 20 s, against 374. That is 3,700 new sockets a second, and accepting them probably takes most of that node's time.
