# A child with `region_from` missed a parent that got its key later

Found by a model testing [the order of mutations](unread-mutation-runs-first.md). `WITH b AS (INSERT INTO lines ... 12) UPDATE orders SET id = 12` got `23503` if the order was in another region.

**Cause.** A child without a parent takes the gateway's region. Only an `INSERT` of the parent compiled the move that corrects that.

**Fix.** An update of the parent's key compiles it too. That also lets the children of a `NO ACTION` key pass to a row in another region that takes the key.

**Elsewhere.** Random statements of up to four mutations showed two more differences from PostgreSQL 15.

- An action missed a new child in another region than the removed parent's. `repeatEventsInChildHomes` extends it to the homes of the statement's new children.
- `WITH d AS (DELETE FROM parent ...) INSERT INTO child ...` reported an insert and then cascaded to it, in any locality. PostgreSQL checks the child first, and so does
  `verifyChecksBeforeActions`. Without it, the first fix turned some correct errors into that result.

Of 6,000 statements, 39 differed before and 2 do now.

In those two, a cascade removes the new child's parent, which was [fixed later](early-check-misses-new-children.md).

**Cost.** A key update under `NO ACTION` searches all regions for the old key before it fails or defers. Not measured. **Test.** `late_parent_keys.sql`, recorded from PostgreSQL 15.
