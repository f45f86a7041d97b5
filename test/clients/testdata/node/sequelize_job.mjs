// Uses Sequelize: sync, describeTable, and a second sync that alters the tables.
import { DataTypes, Sequelize } from 'sequelize';

const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
const User = sequelize.define('user', {
  email: { type: DataTypes.STRING(80), allowNull: false, comment: 'The login' },
  role: { type: DataTypes.TEXT, defaultValue: 'shopper' },
});
const Order = sequelize.define('order', {
  total: { type: DataTypes.DECIMAL(10, 2), defaultValue: 0 },
  isPaid: { type: DataTypes.BOOLEAN, defaultValue: false },
});
User.hasMany(Order);

for (const alter of [false, true]) {
  await sequelize.sync({ alter });
  for (const table of ['users', 'orders']) {
    // The query of describeTable has no ORDER BY.
    console.dir(Object.entries(await sequelize.getQueryInterface().describeTable(table)).sort(), { depth: null });
  }
}
await User.create({ email: 'ada@example.com', orders: [{ total: 12.5 }] }, { include: Order });
console.log((await User.findOne({ include: Order })).orders.map((order) => order.total));
await sequelize.close();
