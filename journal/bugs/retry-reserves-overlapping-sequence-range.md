# A retry's `setval` reserved another session's values

Found by a model testing the latest fixes. Two query strings reserved ranges with `setval('keys', last_value + size)` under one row lock. After a retry with a larger `size` they held 101..150 and 111..120.

**Cause.** Since e3cb9e8 a retry could set any value beyond the stored one, even one that it had computed from the first attempt's position or draw.

**Fix.** A retry that has reused a position, a draw or an earlier `setval` of the sequence gets `40001` if its value differs and the sequence has moved since its first call.

**Test.** `TestRetryDoesNotExtendARangeOverConcurrentDraws`.
