# Many scans of wide rows in one read exhausted a node

**Found by** a model, while it checked the rows of a cluster after [the fix for wide updates](wide-rows-exhaust-voters.md).

**How it showed.** With 200 rows of 8 MB and `GOMEMLIMIT=1GiB`, reading one row got `53200` on an idle node. A heap profile showed 600 MB in the statistics sampler.
With 512 MiB, `WHERE tenant IN (...)` over 150 such rows took its gateway past 1.5 times the limit.

**Cause.** A page has at least one row, and a request has up to 512 cursors. A replica bounded only the rows that it fetched by key. A response's size
was checked after the fetch, and not at all on the gateway's own node. The gateway then kept all parts of a divided read without a check of the heap.

**Fix.** A fetch ends with `TooLarge` once its pages exceed a response. The gateway checks the heap after each part, and skips the parts after one that is too large.
The sampler sizes each read by the widest pages so far.

**Wrong guess.** The check's own `repeat()` of 8 MB was suspected first. The first fix still reached 878 MiB, from the garbage of refused parts.

**Tests.** `TestFetchOfManyCursorsIsBounded`, `TestSampleOfWideRowsReadsFewAtATime`, `TestScansOfManyWideRowsAreDivided`.
