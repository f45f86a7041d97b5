# A test's COPY stopped virtual time

Found by CI: `test/integration` reached its timeout of 30 minutes, although it had passed twice on the same commit.

**How it showed.** The end of the goroutine dump had a read that pgx starts in `CopyFrom`. With twelve processes on eight cores,
`TestEveryWriteOfARegionDurablePartitionWaits` hung in 6 of about 145 runs. A loop of one-row copies hung within its first 100.

**Cause.** The server is not involved. `PgConn.CopyFrom` receives in a second goroutine, which holds a `sync.Mutex`. If `CopyInResponse` arrives
before the end of the input, the caller waits for the result on that mutex. Virtual time does not advance while a goroutine waits on a mutex,
so the messages of the commit were never delivered. Five tests each had their own way around this, with a comment, and ten calls had none.

**Fix.** All tests use `servertest.CopyIn`, which sends and receives in one goroutine.

**Tests.** `TestNoTestCallsCopyFromOfPgx` rejects each such call outside the commands. `TestCopyInLetsVirtualTimeAdvance` forces the order that hung.

**Diagnosis.** The report had only the last lines of a dump, and no test name. A watchdog now names a test whose virtual time has stopped
for 5 minutes (`TestWatchdogFiresWhileVirtualTimeIsStopped`), and a failed `.ci/run` ends with a summary. A limit on a test's whole
duration was rejected: a seed of `TestPermanentLoss` took 207 s on a busy machine.
