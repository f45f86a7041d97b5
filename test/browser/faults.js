// Checks that the status page at the URL in the first argument shows faults. It prints the name of an
// action to have faults_test.go perform it.

import assert from "node:assert/strict";

import { chromium } from "playwright-core";

const [url, executablePath] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const expectLastingWarning = async () => {
    for (let updateCount = 0; updateCount < 4; updateCount++) {
      await page.waitForResponse(/status\.json/);
      assert.equal(await page.locator("#health").getAttribute("class"), "warning");
    }
  };
  await page.goto(url);
  await waitForText("#health.healthy", "3 of 3 nodes ready");

  await page.locator("#nodes td", { hasText: "node3:1" }).selectText();
  console.log("skew");
  await waitForText("#health.warning", /2 of 3 nodes ready.*node 3 \(eu-west\) refuses SQL/);
  await waitForText("#nodes td.warning", "not ready");
  await expectLastingWarning();
  assert.equal(await page.evaluate(() => getSelection()?.toString().trim()), "node3:1");
  console.log("heal");
  await waitForText("#health.healthy", "3 of 3 nodes ready");

  console.log("partition");
  await waitForText("#health.warning", "the link between node 1 (us-east) and node 3 (eu-west) is down");
  await expectLastingWarning();
  console.log("heal");
  await waitForText("#health.healthy", "3 of 3 nodes ready");

  // The requests get neither a response nor an error. The timeout of a request would show another text.
  await page.route(/status\.json/, () => {});
  await waitForText("#health.warning", "Not updating, and retrying: no answer from");
} finally {
  await browser.close();
}
