// Migrates graphile-worker, and runs keyed, queued, retried and batched jobs on concurrent workers.
import { Logger, makeWorkerUtils, run } from "graphile-worker";

const connectionString = process.env.DATABASE_URL;
const logger = new Logger(() => (level, message) => {
  if (level === "error" && !message.includes("first attempt")) console.log(message);
});
const utils = await makeWorkerUtils({ connectionString, logger });
await utils.migrate();

const jobCount = 24;
const results = [];
let resolve;
const allDone = new Promise((callback) => (resolve = callback));
const addResult = (result) => results.push(result) === jobCount && resolve();
await utils.addJob("record", { name: "replaced" }, { jobKey: "order:1" });
await utils.addJob("record", { name: "keyed" }, { jobKey: "order:1" });
const cancelled = await utils.addJob("record", { name: "cancelled" });
await utils.completeJobs([cancelled.id]);
const runner = await run({
  connectionString, logger, concurrency: 4, noHandleSignals: true, crontab: "0 0 1 1 * record ?id=yearly",
  taskList: {
    record: ({ name }) => void addResult(name),
    flaky: (_, { job }) => {
      if (job.attempts === 1) throw new Error("first attempt");
      addResult(`attempt ${job.attempts}`);
    },
  },
});
await utils.addJob("flaky");
await utils.addJobs(Array.from({ length: 18 }, (_, i) => ({ identifier: "record", payload: { name: `batch ${i}` } })));
for (let i = 0; i < 4; i++) {
  await utils.withPgClient((client) =>
    client.query("SELECT graphile_worker.add_job('record', json_build_object('name', $1::text), queue_name => 'serial')", [`serial ${i}`]));
}
await allDone;
await runner.stop();
await utils.cleanup({ tasks: ["GC_TASK_IDENTIFIERS", "GC_JOB_QUEUES", "DELETE_PERMAFAILED_JOBS"] });
console.log(results.filter((name) => name.startsWith("serial")), results.sort());
await utils.release();
