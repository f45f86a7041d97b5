# Loops over input ignored a cancellation

Found by a model that tested 0.4.0. Twenty nested domains ran forever, and text search and a GIN insert ran for up to 23 s past a timeout of 1 s.

**Cause.** Cancellation was checked by rows or tokens, and one of those can take any time.

**Fix.** A check for each domain condition, query term and index entry. The tokenizer polls within a tag, and searches only once for the end of a comment.

**Other places.** 80 statements with large or deeply nested input ran under a timeout of 300 ms. `to_tsvector` of a long file path and `format` with millions of
specifiers overran it, and poll now. None overflowed a stack.

**Tests.** `TestNestedDomainChecksNoticeACancellation`, `TestInvertedIndexNoticesACancellationWithinARow`, `textsearch/poll_test.go`. The first versions of the former two
cancelled their own session. That of the index then passed without the fix, so both use a timeout now.
