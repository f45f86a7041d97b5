# GIN indexes

An entry's key is a 62-bit hash and the primary key. The hash covers an array element, or a `jsonb` scalar with the keys above it.
Keys thus have one length whatever the value, and each row that is found is tested again. Posting lists would be smaller, but
writers of different rows would conflict on them.

A search is a tree of tokens whose nodes have a minimum count: all for AND, one for OR, and the similarity threshold times the number of trigrams for `%`.
The executor reads one page of each token in one request. The pages that get farthest supply the candidates, and the others are extended by up to 16 entries
for each candidate, which is about what testing its row would cost. So the cost follows the rarest tokens, without statistics.

## Prefixes

A hash cannot answer `sho:*`. The options were extra entries for prefixes, which would double the index, or an ordered token. Five whole bytes would not
separate article numbers, so a lexeme's token has five bits of each of its first nine characters, and 12 bits of hash. A range of tokens is not in primary key order,
so it cannot be merged, and a query of two prefixes uses only the longer.

## Text search

The tokenizer is a list of alternatives in order of priority, compared with PostgreSQL 15 by the function fuzzer. Of 400,000 calls, the first version differed in
the gap after a JSON value of only stop words, in word boundaries of hashed trigrams, and in the [documented cases](../../docs/sql-types.md#differences-from-postgresql).
`to_tsvector` and `websearch_to_tsquery` then agreed on all 85,526 distinct lines of English prose, HTML and Go source that we tried. Of the 54,873 code points from 128 on,
97 are classified differently; those that we looked at are unassigned or combining marks. With a threshold of 0, PostgreSQL's index omits rows that its own table scan returns; we return them.

`BenchmarkSearch` on 300,000 products, one run on six reserved cores of a busy machine, took 0.4 to 1.5 times PostgreSQL's time for seven of its nine searches.
Two common words took 2.4 times, and `%` with a whole name 5.5 times: it reads the entries of about 35 trigrams, and 42% of its time is the merge, which compares
each candidate with each token. PostgreSQL's compressed posting lists are far cheaper to read than one key for each entry.
