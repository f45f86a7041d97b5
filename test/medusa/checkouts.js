// Migrates and starts an unmodified Medusa, searches its catalog, and runs concurrent checkouts of different products.
// It prints the failures with their causes, and exits with status 1 if a search is wrong or the stock does not match the orders.
//
// Usage: npm install && node checkouts.js URL_OF_AN_EMPTY_DATABASE PORT [CHECKOUTS_PER_SHOPPER]
'use strict';

const assert = require('node:assert/strict');
const { execFileSync, spawn } = require('node:child_process');
const { setTimeout: sleep } = require('node:timers/promises');

const [databaseUrl, port, checkoutsPerShopper = 5] = process.argv.slice(2);
const shopperCount = 8;
const waitTimeoutMs = 600_000;
const administrator = { email: 'admin@example.com', password: 'secret' };
const medusaPath = require.resolve('@medusajs/cli/cli.js');
const processOptions = {
  cwd: __dirname,
  stdio: ['ignore', process.stderr, process.stderr],
  env: { ...process.env, DATABASE_URL: databaseUrl, NODE_ENV: 'production', MEDUSA_DISABLE_TELEMETRY: 'true', LOG_LEVEL: 'warn' },
};

/** A client of the REST API. */
class ApiSession {
  constructor(headers) {
    this.headers = { 'content-type': 'application/json', ...headers };
  }

  /** Sends a POST request if there is a body, or else a GET request. Throws unless it succeeds. */
  async sendRequest(path, body) {
    const options = { method: body ? 'POST' : 'GET', headers: this.headers, body: JSON.stringify(body) };
    const response = await fetch(`http://127.0.0.1:${port}${path}`, options);
    if (!response.ok) {
      throw new Error(`${path.replace(/_\w{26}/, '')}: ${response.status} ${await response.text()}`);
    }
    return response.json();
  }
}

async function waitUntil(description, isReady) {
  for (const deadline = Date.now() + waitTimeoutMs; !await isReady(); await sleep(500)) {
    assert(Date.now() < deadline, `no ${description} after ${waitTimeoutMs} ms`);
  }
}

async function measureStep(name, run) {
  const startTime = Date.now();
  const result = await run();
  console.log(`${name}: ${Date.now() - startTime} ms`);
  return result;
}

/** Creates a warehouse that ships to the United States, and returns its identifiers. */
async function createWarehouse(admin, salesChannelId) {
  const { stock_location: { id } } = await admin.sendRequest('/admin/stock-locations', { name: 'Warehouse' });
  await admin.sendRequest(`/admin/stock-locations/${id}/sales-channels`, { add: [salesChannelId] });
  await admin.sendRequest(`/admin/stock-locations/${id}/fulfillment-providers`, { add: ['manual_manual'] });
  const { stock_location: { fulfillment_sets: [set] } } = await admin.sendRequest(
    `/admin/stock-locations/${id}/fulfillment-sets?fields=*fulfillment_sets`, { name: 'Delivery', type: 'shipping' });
  const { fulfillment_set: { service_zones: [zone] } } = await admin.sendRequest(
    `/admin/fulfillment-sets/${set.id}/service-zones`, { name: 'US', geo_zones: [{ type: 'country', country_code: 'us' }] });
  const { shipping_profile: profile } = await admin.sendRequest('/admin/shipping-profiles', { name: 'Parcels', type: 'default' });
  const { shipping_option: option } = await admin.sendRequest('/admin/shipping-options', {
    name: 'Standard', service_zone_id: zone.id, shipping_profile_id: profile.id, provider_id: 'manual_manual', price_type: 'flat',
    type: { label: 'Standard', code: 'standard' }, prices: [{ currency_code: 'usd', amount: 5 }],
  });
  return { locationId: id, shippingProfileId: profile.id, shippingOptionId: option.id };
}

/** Creates a shop with one product for each shopper. */
async function createShop(admin) {
  const { sales_channel: channel } = await admin.sendRequest('/admin/sales-channels', { name: 'Web' });
  const { api_key: key } = await admin.sendRequest('/admin/api-keys', { title: 'Web', type: 'publishable' });
  await admin.sendRequest(`/admin/api-keys/${key.id}/sales-channels`, { add: [channel.id] });
  const { region } = await admin.sendRequest('/admin/regions',
    { name: 'US', currency_code: 'usd', countries: ['us'], payment_providers: ['pp_system_default'] });
  const warehouse = await createWarehouse(admin, channel.id);
  const variantIds = [];
  for (let index = 0; index < shopperCount; index++) {
    const { product } = await admin.sendRequest('/admin/products', {
      title: `${index % 2 ? 'Running shoes' : 'Café tables'} ${index}`, handle: `product-${index}`, status: 'published',
      shipping_profile_id: warehouse.shippingProfileId, sales_channels: [{ id: channel.id }], options: [{ title: 'Size', values: ['M'] }],
      variants: [{ title: 'M', sku: `sku-${index}`, manage_inventory: true, options: { Size: 'M' }, prices: [{ currency_code: 'usd', amount: 10 }] }],
    });
    variantIds.push(product.variants[0].id);
  }
  for (const item of (await admin.sendRequest('/admin/inventory-items')).inventory_items) {
    await admin.sendRequest(`/admin/inventory-items/${item.id}/location-levels`, { location_id: warehouse.locationId, stocked_quantity: 1000 });
  }
  return { ...warehouse, variantIds, regionId: region.id, store: new ApiSession({ 'x-publishable-api-key': key.token }) };
}

/** Searches with stemming, without accents, and with a misspelled word. */
async function checkSearch({ store }) {
  const countResults = async (q, options) => {
    const { results } = await store.sendRequest('/store/search', { entity: 'product', filters: { q }, search_options: options });
    return results[0].hits.length;
  };
  await waitUntil('complete search index', async () => await countResults(undefined) === shopperCount);
  for (const [term, expected] of Object.entries({ 'run shoe': shopperCount / 2, 'cafe': shopperCount / 2, 'hat': 0 })) {
    assert.equal(await countResults(term), expected, `results of the search for "${term}"`);
  }
  assert.equal(await countResults('runing shoes', { typo_tolerance: true }), shopperCount / 2);
}

/** Buys one unit as a new guest. */
async function runCheckout({ store, regionId, shippingOptionId }, variantId) {
  const { cart: { id } } = await store.sendRequest('/store/carts', { region_id: regionId });
  await store.sendRequest(`/store/carts/${id}/line-items`, { variant_id: variantId, quantity: 1 });
  await store.sendRequest(`/store/carts/${id}`,
    { email: `${crypto.randomUUID()}@example.com`, shipping_address: { address_1: '1 Main Street', country_code: 'us' } });
  await store.sendRequest(`/store/carts/${id}/shipping-methods`, { option_id: shippingOptionId });
  const { payment_collection: collection } = await store.sendRequest('/store/payment-collections', { cart_id: id });
  await store.sendRequest(`/store/payment-collections/${collection.id}/payment-sessions`, { provider_id: 'pp_system_default' });
  assert.equal((await store.sendRequest(`/store/carts/${id}/complete`, {})).type, 'order');
}

/** Returns the number of confirmed checkouts. */
async function runShoppers(shop) {
  let confirmedCount = 0;
  await Promise.all(shop.variantIds.map(async (variantId) => {
    for (let index = 0; index < checkoutsPerShopper; index++) {
      await runCheckout(shop, variantId).then(() => confirmedCount++, (error) => console.log(`  ${error.message}`));
    }
  }));
  console.log(`${shopperCount * checkoutsPerShopper - confirmedCount} of ${shopperCount * checkoutsPerShopper} checkouts failed`);
  return confirmedCount;
}

async function checkStock(admin, confirmedCount) {
  const { inventory_items: items } = await admin.sendRequest('/admin/inventory-items');
  const actual = {
    orders: (await admin.sendRequest('/admin/orders')).count,
    reserved: items.reduce((sum, item) => sum + item.reserved_quantity, 0),
  };
  assert.deepEqual(actual, { orders: confirmedCount, reserved: confirmedCount });
}

async function main() {
  assert(port, 'usage: node checkouts.js DATABASE_URL PORT [CHECKOUTS_PER_SHOPPER]');
  const runCommand = (...commandArguments) => execFileSync(process.execPath, [medusaPath, ...commandArguments], processOptions);
  await measureStep('migration', () => runCommand('db:migrate', '--execute-all-links'));
  runCommand('user', '--email', administrator.email, '--password', administrator.password);
  const server = spawn(process.execPath, [medusaPath, 'start', '--host', '127.0.0.1', '--port', port], processOptions);
  try {
    await waitUntil('server', () => fetch(`http://127.0.0.1:${port}/health`).then((response) => response.ok, () => false));
    const { token } = await new ApiSession().sendRequest('/auth/user/emailpass', administrator);
    const admin = new ApiSession({ authorization: `Bearer ${token}` });
    const shop = await measureStep('catalog', () => createShop(admin));
    await checkStock(admin, await measureStep('checkouts', () => runShoppers(shop)));
    await measureStep('search', () => checkSearch(shop));
  } finally {
    server.kill();
  }
}

main();
