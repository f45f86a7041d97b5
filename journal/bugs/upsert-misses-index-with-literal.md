# `ON CONFLICT` missed an index with a timestamp literal

Found by a model testing clients. The target `(k, coalesce(deleted_at, '1970-01-01'))` got `42P10`, although the index had the same text.

**Cause.** Date and time literals were compared as text, and DDL and dumps respell them. An operand of `IS DISTINCT FROM` differed from its dumped form in its type.

**Fix.** The inference also compares them by value (`dml/inference_literal.go`). Sessions share a plan, so a literal without a zone is read in that of the index's literal.
PostgreSQL refuses such a target in a session of another zone; here it matches.

**What remains.** A query must spell such a literal as the catalog does in order to use the index.

**Test.** `upsert.sql`, recorded from PostgreSQL 15.
