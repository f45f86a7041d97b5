# A cascading `DELETE` stopped streaming

Found by a model testing a552651. Deleting 80,000 parents under a 3 MB budget got `53200` if the child had a second, unused foreign key.

**Cause.** `canRunActionsEarly` refused whenever one table had both a cascade and a check.

**Fix.** `NO ACTION` no longer prevents early actions, and is then checked at the end of the statement. Nor does `RESTRICT`, if both keys reference the statement's table, and
the cascade's key is older or no deleted row has a restricting child. Other combinations with `RESTRICT`, and changes that do not commute, still keep their keys in the budget.

**Test.** `TestCascadeStreamsBesideAnotherForeignKey`.

**Cost.** A large `DELETE` accepts a `NO ACTION` key that only a deeper cascade satisfies.
