# An orderly restart disconnected a distant listener

**Symptom.** Found by a model that tested the connectors of 0.4.0. A listener 220 ms away got 1,188 of 1,500 large notifications, and then `57P02`.

**Cause.** A stopping node waited 1 s for its followers, which fetch 1 MiB in each round trip.

**Fix.** It waits while any follower keeps polling, for up to 14 s.

**Test.** `TestOrderlyRestartWaitsForADistantListener`.
