// Runs durable workflows of DBOS: steps, a queue, a message, an event, and a repeated identifier.
import { DBOS } from "@dbos-inc/dbos-sdk";

let stepCount = 0;
const checkOut = DBOS.registerWorkflow(async (order) => {
  const total = await DBOS.runStep(async () => (stepCount++, order * 10), { name: "price" });
  await DBOS.setEvent("total", total);
  return `${total} ${await DBOS.recv("payment", 120)}`;
}, { name: "checkOut" });
const square = DBOS.registerWorkflow((n) => DBOS.runStep(async () => n * n, { name: "square" }), { name: "square" });

DBOS.setConfig({ name: "shop", systemDatabaseUrl: process.env.DATABASE_URL, logLevel: "warn", runAdminServer: false });
await DBOS.launch();
await DBOS.registerQueue("squares", { concurrency: 4 });
const handle = await DBOS.startWorkflow(checkOut, { workflowID: "order-1" })(7);
console.log(await DBOS.getEvent("order-1", "total"));
await DBOS.send("order-1", "paid", "payment");
console.log(await handle.getResult());
console.log(await (await DBOS.startWorkflow(checkOut, { workflowID: "order-1" })(7)).getResult(), stepCount);
const handles = await Promise.all([1, 2, 3, 4].map((n) => DBOS.startWorkflow(square, { queueName: "squares" })(n)));
console.log(await Promise.all(handles.map((queued) => queued.getResult())));
console.log((await DBOS.listWorkflows({ status: "SUCCESS" })).length, (await DBOS.listWorkflowSteps("order-1")).map((step) => step.name));
await DBOS.shutdown();
