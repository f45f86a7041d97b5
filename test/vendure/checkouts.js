// Runs concurrent checkouts through the shop API of an unmodified Vendure, which never retries a transaction.
// It prints the failures with their causes, and exits with status 1 if a search is wrong or the stock does not match the orders.
//
// Usage: npm ci && node checkouts.js URL_OF_AN_EMPTY_DATABASE different|same [CHECKOUTS_PER_SHOPPER_AND_PHASE]
'use strict';

process.env.VENDURE_DISABLE_TELEMETRY = 'true';

const assert = require('node:assert/strict');
const { setTimeout: sleep } = require('node:timers/promises');
const vendure = require('@vendure/core');

const shopperCount = 8;
const checkoutsPerPhase = Number(process.argv[4] ?? 25);
const indexTimeoutMs = 300_000;
const phases = ['cold', 'warm-up', 'warm'];

/** Counts the failed statements, by error and statement. It implements TypeORM's Logger. */
class ErrorLogger {
  counts = new Map();

  logQueryError(error, query) {
    const statement = query.replace(/^SELECT .*? FROM/s, 'SELECT ... FROM').slice(0, 100);
    const detail = (error.detail ?? '').replace(/\d+/g, 'N');
    incrementCount(this.counts, `${error.code} ${error.message} (${detail}) in ${statement}`);
  }

  log() {}
  logMigration() {}
  logQuery() {}
  logQuerySlow() {}
  logSchemaBuild() {}
}

/** One session of a GraphQL API. */
class ApiSession {
  headers = { 'content-type': 'application/json' };

  constructor(url) {
    this.url = url;
  }

  /** Returns the result of an operation with one field. Throws if it is an error. */
  async runOperation(query) {
    const response = await fetch(this.url, { method: 'POST', headers: this.headers, body: JSON.stringify({ query }) });
    const token = response.headers.get('vendure-auth-token');
    if (token) {
      this.headers.authorization = `Bearer ${token}`;
    }
    const { data, errors } = await response.json();
    if (errors) {
      throw new Error(`${errors[0].path}: ${errors[0].message}`);
    }
    const [[field, result]] = Object.entries(data);
    if (result?.errorCode) {
      throw new Error(`${field}: ${result.errorCode}`);
    }
    return result;
  }

  changeOrder(mutation) {
    return this.runOperation(`mutation { ${mutation} { ... on Order { state } ... on ErrorResult { errorCode } } }`);
  }
}

function incrementCount(counts, key) {
  counts.set(key, (counts.get(key) ?? 0) + 1);
}

function startVendure(databaseUrl, errorLogger) {
  return vendure.bootstrap({
    apiOptions: { hostname: '127.0.0.1', port: 0 },
    authOptions: { tokenMethod: 'bearer' },
    dbConnectionOptions: { type: 'postgres', url: databaseUrl, synchronize: true, logger: errorLogger },
    paymentOptions: { paymentMethodHandlers: [vendure.dummyPaymentHandler] },
    logger: new vendure.NoopLogger(),
    plugins: [vendure.DefaultSearchPlugin.init({ indexStockStatus: true }), vendure.DefaultJobQueuePlugin],
  });
}

/** Creates a shop with one product for each shopper, and returns the ids of their variants. */
async function createCatalog(application, serverUrl) {
  const handler = { code: vendure.dummyPaymentHandler.code, arguments: [{ name: 'automaticSettle', value: 'true' }] };
  await application.get(vendure.Populator).populateInitialData({
    defaultLanguage: vendure.LanguageCode.en,
    defaultZone: 'Americas',
    countries: [{ name: 'United States', code: 'US', zone: 'Americas' }],
    taxRates: [{ name: 'Standard', percentage: 20 }],
    shippingMethods: [{ name: 'Standard', price: 500 }],
    paymentMethods: [{ name: 'card', handler }],
    collections: [],
  });
  const admin = new ApiSession(`${serverUrl}/admin-api`);
  await admin.runOperation('mutation { login(username: "superadmin", password: "superadmin") { __typename } }');
  const variantIds = [];
  for (let index = 0; index < shopperCount; index++) {
    const name = `"product-${index}"`;
    const product = await admin.runOperation(`mutation { createProduct(input: {
      translations: [{ languageCode: en, name: ${name}, slug: ${name}, description: "${index % 2 ? 'running shoes' : 'wool socks'}" }] }) { id } }`);
    const [variant] = await admin.runOperation(`mutation { createProductVariants(input: [{
      productId: ${product.id}, sku: ${name}, price: 1000, stockOnHand: 1000, trackInventory: TRUE,
      translations: [{ languageCode: en, name: ${name} }] }]) { id } }`);
    variantIds.push(variant.id);
  }
  return variantIds;
}

/** Waits until the job queue has indexed the catalog, and then searches it by keyword. */
async function checkSearch(serverUrl) {
  const shop = new ApiSession(`${serverUrl}/shop-api`);
  const countResults = async (term) => {
    const result = await shop.runOperation(`{ search(input: { term: "${term}", groupByProduct: true }) { totalItems items { score } } }`);
    assert.equal(result.items.length, result.totalItems);
    return result.totalItems;
  };
  for (const deadline = Date.now() + indexTimeoutMs; await countResults('') < shopperCount; await sleep(200)) {
    assert(Date.now() < deadline, `the search index is incomplete after ${indexTimeoutMs} ms`);
  }
  for (const [term, expected] of Object.entries({ shoe: shopperCount / 2, 'wool sock': shopperCount / 2, product: shopperCount, hat: 0 })) {
    assert.equal(await countResults(term), expected, `results of the search for "${term}"`);
  }
}

/** Buys one unit as a new guest. */
async function runCheckout(serverUrl, variantId) {
  const shop = new ApiSession(`${serverUrl}/shop-api`);
  await shop.changeOrder(`addItemToOrder(productVariantId: ${variantId}, quantity: 1)`);
  await shop.changeOrder(`setCustomerForOrder(input: {
    emailAddress: "${crypto.randomUUID()}@example.com", firstName: "Test", lastName: "Shopper" })`);
  await shop.changeOrder('setOrderShippingAddress(input: { streetLine1: "1 Main Street", countryCode: "US" })');
  const [method] = await shop.runOperation('{ eligibleShippingMethods { id } }');
  await shop.changeOrder(`setOrderShippingMethod(shippingMethodId: [${method.id}])`);
  await shop.changeOrder('transitionOrderToState(state: "ArrangingPayment")');
  const order = await shop.changeOrder('addPaymentToOrder(input: { method: "card", metadata: {} })');
  assert.equal(order.state, 'PaymentSettled');
}

/** Runs one concurrent shopper for each element of variantIds, and returns the number of confirmed checkouts. */
async function runPhase(phase, serverUrl, variantIds, errorLogger) {
  const failureCounts = new Map();
  const startTime = Date.now();
  let confirmedCount = 0;
  errorLogger.counts.clear();
  await Promise.all(variantIds.map(async (variantId) => {
    for (let index = 0; index < checkoutsPerPhase; index++) {
      try {
        await runCheckout(serverUrl, variantId);
        confirmedCount++;
      } catch (error) {
        incrementCount(failureCounts, error.message);
      }
    }
  }));
  const checkoutCount = variantIds.length * checkoutsPerPhase;
  console.log(`${phase}: ${checkoutCount - confirmedCount} of ${checkoutCount} failed, ${Date.now() - startTime} ms`);
  failureCounts.forEach((count, cause) => console.log(`  ${count} checkouts: ${cause}`));
  errorLogger.counts.forEach((count, cause) => console.log(`  ${count} statements: ${cause}`));
  return confirmedCount;
}

async function checkStock(application, confirmedCount) {
  const [actual] = await application.get(vendure.TransactionalConnection).rawConnection.query(`SELECT
    (SELECT count(*)::int FROM "order" WHERE state = 'PaymentSettled') AS orders,
    (SELECT sum("stockAllocated")::int FROM stock_level) AS allocated`);
  assert.deepEqual(actual, { orders: confirmedCount, allocated: confirmedCount });
}

async function main() {
  const [databaseUrl, products] = process.argv.slice(2);
  assert(['different', 'same'].includes(products), 'usage: node checkouts.js DATABASE_URL different|same');
  const errorLogger = new ErrorLogger();
  const application = await startVendure(databaseUrl, errorLogger);
  try {
    const serverUrl = await application.getUrl();
    await application.get(vendure.JobQueueService).start();
    const variantIds = await createCatalog(application, serverUrl);
    await checkSearch(serverUrl);
    if (products === 'same') {
      variantIds.fill(variantIds[0]);
    }
    let confirmedCount = 0;
    for (const phase of phases) {
      confirmedCount += await runPhase(phase, serverUrl, variantIds, errorLogger);
    }
    await checkStock(application, confirmedCount);
    await checkSearch(serverUrl);
  } finally {
    await application.close();
  }
}

main();
