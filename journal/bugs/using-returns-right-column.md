# An inner join with `USING` returned the right column

Found by a model comparing queries with PostgreSQL 15. Joining `char(3)` with `char(5)` returned `'EUR  '` for `'EUR'`, and `numeric(5,2)` with `numeric(5,1)` returned 1.5 for 1.50.
The values compare equal, but their text differs.

**Cause.** `bindUsing` took the right column whenever the left one needed a conversion.

**Fix.** Like PostgreSQL, it does so only if the right one needs none.

**Elsewhere.** All four kinds of join now agree with PostgreSQL for 186 pairs of number, string, time and array types.

**Cost.** None. **Test.** The last three queries of `semantics/joins`, recorded from PostgreSQL 15.
