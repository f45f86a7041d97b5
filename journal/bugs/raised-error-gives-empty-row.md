# An error in an output expression became a row without fields

**Symptom.** Found by a model rerunning a reproduction of a lost enum label. `SELECT status::text` returned a `DataRow` with no field and then `SELECT 1`.
libpq reported `unexpected field count in "D" message`.

**Cause.** Since 093ca521, `Cursor.Next` recovers errors that are raised by a panic. Its named result `ok` was already true while it evaluated the outputs.
The callers look at the error only if `ok` is false, so they sent the nil row and dropped the error. Every raised error of an output expression was affected, such as that of a
value over the size limit. Forwarding, which was suspected first, has no part in it.

**Fix.** `Next` sets `ok` only when it returns a row, and a raised error exhausts the cursor.

**Elsewhere.** No other function that recovers a raised error has a result that it sets before it returns.

**Cost.** None expected; not measured.

**Test.** `TestS21RowsOfLostSchemaChangesGiveNoWrongAnswer`.
