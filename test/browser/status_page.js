// Checks the status page at the URL in the first argument. It prints the identifier of a node to
// have status_page_test.go stop that node.

import assert from "node:assert/strict";

import { chromium } from "playwright-core";

const [url, executablePath, markup] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  /** @type {(selector: string, hasText: string | RegExp, count?: number) => Promise<void>} */
  const waitForText = (selector, hasText, count = 1) => page.locator(selector, { hasText }).nth(count - 1).waitFor();
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  page.on("request", (request) => new URL(request.url()).host === new URL(url).host || errors.push(request.url()));

  await page.goto(url);
  await waitForText("#health.healthy", "3 of 3 nodes ready");
  await waitForText("#round-trips td", /\d m?s$/, 6);
  await waitForText("#lags td", /\d m?s$/, 6);
  await waitForText("#exports td", "1 of 1", 3);
  await waitForText("#exports td", /\d m?s$/);
  await waitForText("#nodes td:nth-child(6)", /\d m?s$/, 3);
  await waitForText("#throughput figcaption", /us-east [1-9]/);
  for (const chart of ["#throughput", "#median", "#tail"]) {
    await page.locator(`${chart} path.series-0[d*="L"]`).waitFor({ state: "attached" });
  }
  await waitForText("#hot-rows td", markup, 2);
  assert.equal(await page.locator("img").count(), 0);

  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert.deepEqual(errors, []);

  console.log("3");
  await waitForText("#health.warning", "2 of 3 nodes ready · no answer from node 3 (eu-west)");
  await waitForText("#nodes td.warning", "unreachable");
  console.log("2");
  await waitForText("#health.warning", "Not updating");
  await page.locator("main.outdated").waitFor();
} finally {
  await browser.close();
}
