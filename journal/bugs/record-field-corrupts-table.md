# A record field of another type corrupted a table

Found by a model testing SQL. Inserting `((ARRAY[ROW(1)] || ARRAY[ROW('abc'::text)])[2]).f1` into an `int` column succeeded, and the row could then be neither
read nor deleted.

**Cause.** Polymorphic functions and recursive queries keep the field types of their first operand, although records of any shape pass through them.
Field selection trusted those types, and so did the row encoder.

**Fix.** A record value carries its own field types, so selecting a field compares them with the expected one, and fails with `42804`. The modifier counts too, or
a long string would reach a `varchar(2)`. Forgetting the field types in each such construct would match PostgreSQL's error, but would refuse working
queries, and one missed construct would corrupt data again.

**Other places.** `SET (a, b) = ...` also reads fields, but only from a record that it has just built. Output and JSON conversion take no field type from the plan.

**Test.** `TestRecordFieldOfAnotherTypeReachesNoColumn`.
