# A nested record ended the node

Found by a model testing SQL. A recursive query wrapped a record 1.2 million times and printed it, and the process died of a stack overflow.

**Cause.** Nothing bounded the depth of a value, and output, comparison and key encoding all recurse.

**Fix.** An array or record measures its depth and expanded size when it is built. A function's result fails beyond 1,000 levels, or beyond PostgreSQL's
1 GiB. That also bounds the time of a traversal: 45 levels of `ROW(r, r)` fit in a few kilobytes, but have 2^45 fields. Record types have the same limits.

**Other places.** The parser bounds the nesting of one text, but chained `WITH` queries and views add theirs up, in planning and in execution. That sum is now limited to
20,000. Deep JSON (parsed, built, or grown by `jsonb_set`), array literals, regular expressions, `SIMILAR TO` and `LIKE` were tried on a real node, and were already bounded.

**Test.** `TestNestingIsBounded`.

**Cost.** One more pass over the elements of each new array; not measured.
