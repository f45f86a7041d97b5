# A test wrote the topology of a running router

Found by a model, in a run of `.ci/run`. Under `-race`, `TestCallToACutOffRegionWaitsWithoutPolling` failed 50 of 100 runs.

**Cause.** The test replaced the topology after `New` had started the router's goroutines, which read it. The product never changes a published topology.

**Fix.** `startRouter` gives the topology its regions before it starts the router.

**Other places.** Two tests in `nearby_test.go` assigned `Regions` in the same way, and no longer do.

**Test.** `go test -race -count 100 ./internal/kv/router -run CutOffRegion` passes.
