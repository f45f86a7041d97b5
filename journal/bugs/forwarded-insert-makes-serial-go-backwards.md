# Forwarding made serial values go backwards

Found by a model testing clients. One connection got the ids 1, 33 and 2 from inserts outside, inside and outside a block.

**Cause.** A forwarded statement drew from the block of the node that ran it.

**Fix** (6ac6bc7). The gateway draws while it evaluates the rows, and sends the values along. A receiver that needs a further value declines and names the sequence. The gateway supplies up to two values that way, so that a hot row is still locked only within its region, and then runs the statement itself.

**Cost.** Not measured. By design, a round trip for each value that is drawn after the first lock, and a global commit for a gateway's first block. The reply's new fields are part of protocol version 4.

**Other places.** `UPDATE` and `INSERT ... SELECT` had the same defect.

**Test.** `TestForwardedStatementsDrawFromTheirGateway`.
