# A recovery did not list the rows that violate a domain

**Found by** a model that tested the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** Rows from a backup that preceded `ALTER DOMAIN ... ADD CHECK` or `SET NOT NULL` were reported as valid.

**Cause.** Domains are checked at casts, which a stored value does not pass.

**Fix.** `FindInvalidRows` runs each column's `Validator`, without the constraints that are `NOT VALID`.

**Test.** `TestS20RowsThatViolateADomainAreListed`.
