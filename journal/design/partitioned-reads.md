# Reads while another region is cut off

## Stale reads of its rows

A bounded-stale read runs at the last closed timestamp of the region's read replica. It needs the schema, and any joined rows, at that
timestamp too, and those versions were flushed 3 s later. Each node now reports the closed timestamp of a stalled replica as a pin,
like the snapshot of a long query. Holding back all flushes instead would have filled the memory for versions within minutes.
The pin ends after 6 hours, so that a lost region does not keep overwritten rows forever. A read that must step below an undecided
write on its own key runs at [a second pinned timestamp](../bugs/stale-read-below-undecided-write.md).

## Unique keys without the region

A lookup asked all other regions at once, and failed if one was cut off, although a row that was found is in no other.

| Option | Outcome |
| --- | --- |
| Ask the regions in turn | Up to four round trips without any fault. Not built. |
| Return at the first row found | Also faster without a fault, but a read would have to end with calls in flight and a partial read set. Not built. |
| **Let the read report a partitioned region, and ask that one last** | Chosen. Nothing changes without a fault. |

An upsert first locks its keys in the row's own region, and asks the others only without a conflict there. So an upsert of an existing local
row is now a local transaction. One that conflicts with a row of a third region still needs all regions.
