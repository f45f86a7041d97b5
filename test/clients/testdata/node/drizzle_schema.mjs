// The schema for drizzle-kit. SCHEMA_VERSION=2 adds a column and an index, and changes a default.
import { index, integer, numeric, pgEnum, pgTable, serial, text, timestamp, uuid, varchar } from 'drizzle-orm/pg-core';

const isSecondVersion = process.env.SCHEMA_VERSION === '2';

export const status = pgEnum('status', ['new', 'paid']);

export const users = pgTable('users', {
  id: serial().primaryKey(),
  email: varchar({ length: 80 }).notNull().unique(),
  ...(isSecondVersion ? { name: text() } : {}),
});

export const orders = pgTable('orders', {
  id: uuid().primaryKey().defaultRandom(),
  userId: integer('user_id').notNull().references(() => users.id, { onDelete: 'cascade' }),
  status: status().notNull().default(isSecondVersion ? 'paid' : 'new'),
  total: numeric({ precision: 10, scale: 2 }),
  createdAt: timestamp('created_at', { withTimezone: true }).defaultNow(),
}, (table) => [
  index('orders_user').on(table.userId),
  ...(isSecondVersion ? [index('orders_newest').on(table.createdAt.desc())] : []),
]);
