// Migrates a MikroORM schema twice, uses it, and drops it.
import { EntitySchema, MikroORM } from "@mikro-orm/postgresql";

for (const version of [1, 2]) {
  const Customer = new EntitySchema({
    name: "Customer", checks: [{ expression: "length(email) > 3" }],
    properties: {
      id: { type: "integer", primary: true }, email: { type: "string", unique: true },
      ...(version === 2 && { tier: { enum: true, items: ["basic", "gold"], nativeEnumName: "tier", default: "basic" } }),
    },
  });
  const Order = new EntitySchema({
    name: "Order",
    properties: {
      id: { type: "uuid", primary: true, defaultRaw: "gen_random_uuid()" }, customer: { kind: "m:1", entity: () => Customer, index: true },
      total: { type: version === 1 ? "integer" : "bigint" }, details: { type: "json", nullable: true },
    },
  });
  const orm = await MikroORM.init({ clientUrl: process.env.DATABASE_URL, entities: [Customer, Order] });
  await orm.schema.update();
  console.log(JSON.stringify(await orm.schema.getUpdateSchemaSQL({ wrap: false })));
  const manager = orm.em.fork();
  manager.create(Order, { customer: { email: `user${version}@example.com` }, total: version, details: { gift: true } });
  await manager.flush();
  const orders = await manager.find(Order, { details: { gift: true } }, { populate: ["customer"], orderBy: { total: "asc" } });
  console.log(orders.map((order) => [order.customer.email, Number(order.total)]));
  if (version === 2) await orm.schema.drop();
  await orm.close();
}
