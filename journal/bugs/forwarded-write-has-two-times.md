# `'now'` differed from `now()` in a forwarded write

Suspected by a model testing the fixes of 0.4.0, and reproduced by another.

**Cause.** The gateway converted the literal or parameter with its own transaction time, and the home then began a new transaction.

**Fix.** The literal stays in the text, so the home converts it. A statement with that parameter value is not forwarded, which costs it further round trips.
Sending the gateway's time would have needed a new message format. `'today'`, `'yesterday'` and `'tomorrow'` are treated alike.

**Test.** `TestForwardedWriteHasOneTransactionTime`.
