# A cancel request could not reach a stopping node

Found by a model testing progress. After SIGTERM a statement ran on for up to 15 s, and its client's cancel request got "connection refused".

**Cause.** A cancel request needs a new connection, and the drain closed the listener first.

**Fix.** The listener stays open until the last session has ended. New sessions get `57P03` before authentication, as in PostgreSQL. `node drain` and decommissioning share the code.

**Cost.** A load balancer that checks only the TCP port notices the drain up to 15 s later. `/health/ready` fails at once, as before.

**Test.** `TestDrainingNodeServesCancelRequests`.
