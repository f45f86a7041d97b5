# No node found its network slow at cluster version 6

Found by a model, while merging two changes of the heartbeat. It was never released.

**How it showed.** By reading. Once the cluster required version 6, a reply to a probe had a trailer, and the prober dropped it as malformed.
So no node knew its neighbours' latency, and a leader with a slow network was never replaced.

**Cause.** Heartbeats and probes share a handler, but each decoded the reply by itself. The transport's tests required no version, and so ran the old format.

**Fix.** `peer.recordReply` decodes both. Test transports require their latest version.

**Test.** `TestOnlyTheNodeWithASlowNetworkIsSlow`.
