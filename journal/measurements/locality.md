# Locality of a conventional schema

## Problem

With keys that omit the region, an insert took 800 ms, a lookup of an order's lines 151 ms and a cascade 693 ms. All failed while any region was cut
off, and `EXPLAIN ANALYZE` reported no round trip. An update of another region's row by id took 990 ms, and 225 ms with the region.

## Children

`region_from` is the declared foreign key extended by the two region columns. Checks, cascades and online validation then needed almost no new code;
only the move of a parent is a new referential action.

| Way to find the children's region | Verdict |
| --- | --- |
| The planner adds `child.region = parent.region` to joins | Not built: no help for `WHERE order_id = $1` or `= ANY ($1)`, which ORMs send |
| Scan the local region, and the others only if it is empty | Not built: an empty cart would cross regions |
| The reader looks up the parents of a batch of spans | Chosen. One more local call per batch, for every kind of plan. A generated region uses the same step. |

The region column stays visible, because a dump loads children before their foreign key exists. For the same reason the parameter may precede the key.

## Serial keys

A sequence does not make keys unique: explicit values, `setval`, `RESTART`, `CYCLE` and a change of direction all repeat them. Only the last design was built.

| Design | Verdict |
| --- | --- |
| Each region owns a stripe of the values | Wastes four fifths of an `int` if one region inserts, and breaks when regions change |
| Scan each reserved block in all regions | Inserts stop once a region has been cut off for one block |
| One floor, which explicit keys raise | Ascending explicit keys queue on one global row. One key of 999999 ends locality for good. |
| A floor, and markers for 64 keys (S23) | Chosen. Writers of markers do not conflict, and an outlier costs 64 slow inserts. |

Listing the statements that can repeat a value seemed fragile. Instead a reservation compares its block with the previous one, and starts a new run unless it is higher.

Two mistakes of the first version:

- A statement could start a second run, as with `CYCLE`, while its earlier rows were still buffered, so the new floor missed them.
- The first insert wrote the record in its own transaction. Of 15 concurrent first transactions, 11 got `40001`. A separate transaction now writes it, and none does.
  The insert's own remains the fallback, for a transaction that has already read the record or changed the schema.

## Remote updates

The lock on the absent local key made the statement unforwardable, so it committed through the global log. From ap-northeast to eu-west (220 ms), in virtual time:

| Change | Time |
| --- | --- |
| Forward once the fresh search has found the row | 395 to 410 ms |
| First guess the region by a bounded-stale read | 220 ms |

## Diagnosis

`EXPLAIN ANALYZE` printed its summary before the commit and was never forwarded, so it described neither the cost nor the path of the real statement.
It now commits first. That briefly ran a forwarded one twice: a result above the flush threshold sends a statement back to its gateway, and this one had committed.
`local_only` wraps the transaction only while it is on. It is off by default because sign-ups and price changes must cross regions.

## Left open

- A node's first `nextval` waits for a global commit, and a table's first insert for a second one: 1.2 s in all.
- A client that calls `nextval` and then inserts the value, as Hibernate does, still checks every region.
- An update of the foreign key, and an insert into a table that is its own parent, look up one parent at a time.
- A cascade into a table whose region is generated, not taken from the parent, still reads every region.
