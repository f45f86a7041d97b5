# A node with an expired certificate was ready

Found by a model. `/health/ready` answered 200 after the node's certificate had expired, although clients that verify it could not connect.

**Cause.** Connections between nodes outlive their certificates, so the groups stayed healthy, and the diagnosis did not read the expiry.

**Fix.** The problem `certificate_expired` fails readiness until the node has loaded a renewed certificate, which takes up to 10 s.

**Cost.** A load balancer also takes the node from clients that verify nothing. Certificates that were created together expire together. The expiry of the authority is not checked, since `regionsql` issues no certificate that outlives it.

**Test.** `TestExpiredCertificateFailsReadinessUntilItsRenewal`.
