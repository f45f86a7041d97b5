# A change from `smallint` to `bigint` got `42883`

Found by a model testing [the casts of a type change](type-change-loses-widening-cast.md), with the checks `starts + n < ...` and `round(price, n) = price`.

**Cause.** The cast to `integer` was omitted for every operand of `+`, also beside a date, and wherever it would change no value, even if the function takes no `bigint`.

**Fix.** An operator counts as mixed only between numbers. If the expression does not compile with the new type, it keeps the casts that change no value too.

**Elsewhere.** That covers `jsonb - n`, `left`, `repeat` and `substr`. Of 399 random checks, 39 differed from PostgreSQL 15 before, and 4 do now, which get `0A000` for `gcd` of `numeric`.

**Cost.** None at run time. **Test.** `type_change_casts.sql`, recorded from PostgreSQL 15.
