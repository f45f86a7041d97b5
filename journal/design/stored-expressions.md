# Stored expressions

## Problem

Views, checks, defaults, generated columns, index expressions and `USING` clauses are stored as SQL text, which
`pg_query.Deparse` prints. It omitted necessary parentheses in 163 of 1,426 operator pairs, so `(a OR b) IS NULL` was stored as
`a OR b IS NULL`. Bad rows passed checks, and `ALTER COLUMN ... USING` wrote wrong values. No test compared a stored expression
with the same expression inline.

## Options

| Option | Assessment |
| --- | --- |
| Store the tree | A new format that depends on the parser's version. Dumps still need correct text. Not built. |
| Store the user's text | Renaming and qualifying names would have to edit text. Not built. |
| A deparser in Go | Must cover every form of `SELECT`, and would need the same verification. Not built. |
| Force parentheses, then parse the text and compare the trees (chosen) | About 200 lines. A printing defect becomes `0A000`, never another meaning. |

A tree has no node for parentheses, but an implicit row of one field prints as `(x)` and parses as `x`.

Wrong guess: that parentheses were the only defect. The deparser's source shows that `x::pg_catalog.bpchar` prints as `char`, which
truncates, and `'t'::boolean[]` as `true`. The comparison found window names, argument names and `USING` aliases without quotes. Those
are now respelled. Of 762 queries (the test scripts, PostgreSQL's installed SQL files and model-written corner cases), four stayed refused.
[Two are now stored, and two are invalid](../bugs/view-refuses-valid-expression.md).

## Comparing expressions

The planner merged subqueries whose text was equal. Comparing trees fixes the parentheses, but equal trees can also name
different things in different queries, so a subquery now carries its enclosing query. Records also compare their field names.

## Views after column changes

A view used to replace a changed table by a subquery of its old columns, which froze whole-row values too. Now `*` is expanded, and
the table gets a list of column aliases, as in PostgreSQL's `pg_get_viewdef`. Aliases are positional, so `DROP COLUMN` edits them. The
subquery remains where `*` [cannot be spelled out](../bugs/add-column-breaks-grouped-view.md), and a view that also has the whole row makes the change `0A000`.

## The C stack

The nesting limit counted tokens between keywords, and `join(1)` is a function call, so 56 KB of SQL overflowed the stack. Correcting
the count would leave the process dependent on the next such keyword, and on `ulimit -s`. The stack is now sized from a count that
interprets no keyword, and a call that needs more than half of the inherited stack runs on a new thread.

| Highest use in ten shapes of maximal depth (amd64) | Measured | Reserved |
| --- | --- | --- |
| Parser, for each word or operator token | 532 bytes | 2 KiB |
| Deparser, for each level of messages | 948 bytes; 5.3 MB in all | 4 KiB |

Not built: `pthread_setattr_default_np` at startup, which does not cover the main thread.

## Tests

`TestRandomExpressionsKeepTheirValueWhenStored` compares an expression inline with all seven stored forms, again after renames, and
again after a restore from the catalog's definitions. With the plain deparser it fails within its two default seeds. With the fix, 100 seeds found only an error of
the test, an index on an untyped literal, which PostgreSQL refuses too. It sees what an index stores through uniqueness: each row occurs twice, and a wrong value makes the copies collide.
