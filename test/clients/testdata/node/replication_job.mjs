// Prints the changes of a slot through the insertion of the event "end".
import { LogicalReplicationService, PgoutputPlugin } from "pg-logical-replication";

const service = new LogicalReplicationService({ connectionString: process.env.DATABASE_URL });
service.on("data", async (_position, message) => {
  const { tag, relation, key, old, new: row } = message;
  if (tag !== "type") {
    console.log(JSON.stringify([tag, relation?.name, key, old, row]));
  }
  if (row?.kind === "end") {
    await service.stop();
    process.exit(0);
  }
});
await service.subscribe(new PgoutputPlugin({ protoVersion: 1, publicationNames: ["shop"] }), process.argv[2]);
