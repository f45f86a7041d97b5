# A violated invariant left its replica serving

**Symptom.** Found by a model reviewing the design. With a failing assertion injected into an escrow operation, the `UPDATE` got `XX000`, and the replica went on serving.

**Cause.** A local leader's step runs on the connection's goroutine, which recovers every panic. So do backfills, index upgrades and `net/http`.

**Fix.** A violation prints its stack and exits, without a panic. So do Pebble's fatal errors. Any other panic in a request, or in a step with a deferred `finishStep`, is a violation.

**Rejected.** A panic of a type that each `recover` passes on. `net/http` would still accept it, and a new site could forget the rule. The unwinding would also release the replica's mutex and send the step's replies.

**Cost.** An assertion in the gateway or in SQL now stops the node too. The one in regular expressions became an error, since it depends only on a client's input and guards no shared state.

**Test.** `TestPanicInAReplicaStepEndsTheProcess`.
