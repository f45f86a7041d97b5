# Forwarding kept to a node with a bad clock

Found by a model testing faults. After one leader's clock stepped, four of six remote gateways got `58R01` for every forwarded write to its region.

**Cause.** The node handed over its leaderships, but still accepted statements. Their errors came back inside a successful response, so no sender looked for another node.

**Fix.** A node whose clock is not confirmed refuses the request as a non-leader does. That also covers forwarded queries.

**Test.** `TestForwardingLeavesANodeWithABadClock`.
