# A password verifier disabled the node

Found by a model testing SQL. A role stored a verifier with 2^62 iterations, and each HTTP request in its name then occupied a processor for good.

**Cause.** In SCRAM the client derives the key. With HTTP Basic the server does, and it had no bound.

**Fix.** Over HTTP, a verifier above a million iterations matches no password. Those above the default 4,096 are derived one at a time, and a request
stops waiting when its client leaves. Default verifiers never wait behind them. Refusing the verifier in `ALTER ROLE` would have missed stored ones.

**Other places.** SQL logins derive no key, and HTTP headers are limited to 64 KiB.

**Test.** `TestPasswordCheckDoesBoundedWork`.
