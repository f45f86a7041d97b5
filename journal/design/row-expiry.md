# Row expiry

A `DELETE` with a range of keys as its condition would need those keys as SQL values. They cannot all be decoded, and a table without a primary key has none.
So the job compiles a real `DELETE`, with its triggers and actions, and replaces only its source by a list of encoded keys.

One job per table would make all regions wait for an unavailable one, and a job per scan would fill the history. So each home has one job, which lasts as long as the parameter.

The first lock timeout, 100 ms, failed every deletion from a global table, because the suspension of read leases counts as a lock wait. It is now 2 s.

Each scan reads the whole table, even if the column has an index. Neither its rate nor the return of disk space has been measured.
