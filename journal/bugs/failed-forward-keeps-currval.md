# A failed forwarded statement left `currval` unchanged

Found by a model testing forwarding. After an `UPDATE` of a remote row had called `nextval` and violated a constraint, `currval` returned the value before.

**Cause.** The response had the values, but the gateway returned the error before it applied them.

**Fix.** It applies them first. A declined statement runs again at the gateway, and a retry rewinds them.

**Test.** `TestFailedForwardedStatementSetsCurrval`.
