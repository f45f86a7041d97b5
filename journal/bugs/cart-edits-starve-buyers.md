# Overlapping increments kept a large order in doubt, and every buyer waited behind it

Found by a model testing the lock fixes. The stock was 10, and four clients kept adding 3 units and taking them again in one block. An order of 11 waited until its timeout, and so did an order of 1 behind it.

**Cause.** [A restock always passed](restock-behind-starving-waiter.md) a starving waiter, and its block's decrement then passed as an upgrade. Each such hold renewed the doubt, while all new decrements stayed stopped.
Restocks that roll back had the same effect.

**Fix.** Restocks pass only until the holds that were open when the waiter began to starve have ended. From then on the waiter stops every new hold on its columns, so it waits for three generations of holds at most.

**Elsewhere.** The other requests that pass are rejections, which take no hold, and upgrades, whose number is bounded by the open holds.

**Cost.** Not measured. A restock waits if only later restocks keep the waiter in doubt, until those end.

**Test.** `starving_hold.txt` of the lock scripts.
