// Installs pg-boss, and runs jobs of shared and partitioned queues, with retries, a dead letter queue and maintenance.
import { PgBoss } from "pg-boss";

const boss = new PgBoss({ connectionString: process.env.DATABASE_URL });
boss.on("error", (error) => console.log("error", error.message));
await boss.start();
await boss.createQueue("failed");
await boss.createQueue("mail", { retryLimit: 1, deadLetter: "failed" });
await boss.createQueue("export", { policy: "short", partition: true });
console.log((await boss.getQueues(["mail", "export"])).map((queue) => [queue.name, queue.policy, queue.partition]).sort());

console.log([await boss.send("export", { n: 1 }), await boss.send("export", { n: 2 })].map(Boolean));
const [exported] = await boss.fetch("export");
await boss.complete("export", exported.id, { rows: 3 });
const [completed] = await boss.findJobs("export", { id: exported.id });
console.log(completed.state, completed.data, completed.output);

await boss.insert("mail", Array.from({ length: 12 }, (_, n) => ({ data: { n } })));
const results = [];
let resolve;
const allDone = new Promise((callback) => (resolve = callback));
const addResult = (result) => results.push(result) === 12 && resolve();
const polling = { pollingIntervalSeconds: 0.5 };
await boss.work("mail", { ...polling, localConcurrency: 4 }, async ([job]) => {
  if (job.data.n === 0) throw new Error("undeliverable");
  addResult(`sent ${job.data.n}`);
});
await boss.work("failed", polling, async ([job]) => void addResult(`failed ${job.data.n}`));
await allDone;
console.log(results.sort());

await boss.schedule("mail", "0 0 1 1 *");
console.log((await boss.getSchedules()).map((schedule) => schedule.cron));
await boss.supervise();
await boss.deleteQueue("export");
await boss.stop();
await boss.start();
console.log(await boss.isInstalled(), await boss.getQueue("export"));
await boss.stop();
