# Open: an inner join with `USING` returns the right column

Found by a model comparing queries with PostgreSQL 15. Joining `char(3)` with `char(5)` returned `'EUR  '` for `'EUR'`, and `numeric(5,2)` with `numeric(5,1)` returned 1.5 for 1.50.
The values compare equal, but their text differs.

**Cause.** `bindUsing` takes the right column whenever the left one needs a conversion. PostgreSQL does so only if the right one needs none. No fix has been attempted.

**Test.** `using-returns-right-column.py`.
