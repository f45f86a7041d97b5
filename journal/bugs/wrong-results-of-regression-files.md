# Wrong results for a JSON null, a domain and skipped rows

Found by models that tested 0.4.0, mostly with PostgreSQL's regression files.

| Symptom | Cause | Test |
| --- | --- | --- |
| With a GIN index, `$.a == null` matched no row | The literal's token included its text, and that of a stored null has none. Stored entries are right | `inverted_indexes.sql` |
| A parameter of a domain over `varchar(2)` stored `USA`, or was truncated | `Bind` dropped the modifier, and an untyped parameter took an explicit cast | `TestParameterOfADomainGetsItsModifier`, `domains.sql` |
| `prices = '{1.26}'` missed a row of a domain's array, and `5` for a domain over `interval minute` was 0. Found by a model that tested the previous fix | The input was read as the base type, without the modifier | Both of those |
| `ARRAY[...]` of a domain over an array gave two dimensions | The constructor lacked the documented refusal | `unsupported.sql` |
| `EXECUTE ... INTO` and `OFFSET` skipped calls of a volatile function | The first stopped after one row, and the second preceded the projection | `visibility.sql` |
| An uncorrelated volatile call in `FROM` ran for each outer row, so the first row consumed a slot's changes | All calls were opened again. The first fix covered only `ROWS FROM`, and a model that tested it found the subqueries | `visibility.sql` |
| `RETURN NEXT` of a NULL composite; a generated column in a second `BEFORE UPDATE` trigger | Neither was reset to NULL fields | `visibility.sql` |
| `pg_typeof(NULL)` was `text` | Each untyped argument for `any` became text | `catalogs.sql` |
| `ROW_COUNT` was 0 after `CREATE TABLE AS`. Found while fixing the others | A nested utility statement dropped its count | `visibility.sql` |
| The query of `EXECUTE q(f())` saw what `f` wrote | Only a statement that writes needs that, and has it in PostgreSQL | `visibility.sql` |
| The protocol's Close left a routine's cursor open, and Execute denied that it exists | Such cursors are not portals. Close now closes it, and Execute gets `0A000` | `TestProtocolMessagesFindTheCursorOfARoutine` |
| `has_table_privilege` was true for `pg_authid` | All virtual tables counted as readable. Reading it was refused correctly | `catalogs.sql` |

**Regression.** The rows of a call in `FROM` that runs once were all kept in memory, so 12 million gave `53200`. A model that reviewed the fix found that.
They now spill, like a transition table (`TestSpillingKeepsResults`).
