// Uses the status page as an operator would. run.sh starts the cluster that it needs.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const [executablePath, manifest, key, screenshot] = process.argv.slice(2);
const processes = JSON.parse(readFileSync(manifest)).nodes;
const nodes = processes.filter((p) => p.role === "node");

async function call(node, path, body) {
  const response = await fetch(`http://${node.api}/v1/${path}`, {
    method: "POST", headers: { authorization: `Bearer ${key}` }, body: JSON.stringify(body),
  });
  assert.ok(response.ok, await response.text());
}

function relationship(text) {
  const [, objectType, objectId, relation, subjectType, subjectId, optionalRelation] =
    text.match(/^(\w+):(\w+)#(\w+)@(\w+):(\w+)#?(\w*)$/);
  return { resource: { objectType, objectId }, relation, subject: { object: { objectType: subjectType, objectId: subjectId }, optionalRelation } };
}

await call(nodes[0], "schema/write", { schema: `
  definition user {}
  definition group { relation member: user | group#member }
  definition folder {
    relation viewer: group#member
    permission view = viewer
  }
  definition doc {
    relation parent: folder
    relation banned: user
    permission view = parent->view - banned
  }` });
await call(nodes[0], "relationships/write", { updates: [
  "doc:plan#parent@folder:team", "folder:team#viewer@group:staff#member", "group:staff#member@group:eng#member",
  "group:eng#member@user:ana", "group:eng#member@user:bob", "doc:plan#banned@user:bob",
].map((text) => ({ operation: "OPERATION_TOUCH", relationship: relationship(text) })) });

// Each region's first node gets checks, at a rate of its own.
const { resource, subject } = relationship("doc:plan#view@user:ana");
const traffic = nodes.filter((n) => n.name.endsWith("-1")).map((node, i) =>
  setInterval(() => call(node, "permissions/check", { resource, permission: "view", subject }), 10 * (i + 1)));

const browser = await chromium.launch({ executablePath, args: ["--disable-background-networking", "--disable-component-update"] });
const address = `http://${nodes[0].api}/`;
const stranger = await browser.newPage({ httpCredentials: { username: "", password: "guess" } });
assert.equal((await stranger.goto(address)).status(), 401);

const page = await browser.newPage({ httpCredentials: { username: "anyone", password: key }, viewport: { width: 1280, height: 900 } });
page.on("pageerror", (error) => assert.fail(error));
await page.goto(address);
await page.getByText("Nothing is wrong.").waitFor();
assert.equal(await page.locator("#processes tr").count(), processes.length);
await page.locator("#charts strong").first().filter({ hasText: /^[1-9]/ }).waitFor();

async function explain(subject, expected) {
  for (const [name, value] of Object.entries({ resource: "doc:plan", permission: "view", subject })) await page.fill(`[name=${name}]`, value);
  await page.click("#explain button");
  for (const text of expected) await page.locator("#explanation").getByText(text).first().waitFor();
}
await explain("<img src=x>", ["<img src=x>"]);
assert.equal(await page.locator("#explanation img").count(), 0);
await explain("robot:r2", ["robot"]);
await explain("user:bob", ["Denied", "excluded by banned", "doc:plan#banned@user:bob"]);
await explain("user:ana", ["Allowed", "folder:team#view", "group:eng#member"]);

// On a phone, a long chain is cut in the middle, keeps its end, and needs no scrolling sideways.
await call(nodes[0], "relationships/write", { updates: [
  ...Array.from({ length: 60 }, (_, i) => `group:${i ? `nested_in_a_long_line_${i}` : "staff"}#member@group:nested_in_a_long_line_${i + 1}#member`),
  "group:nested_in_a_long_line_60#member@user:cy",
].map((text) => ({ operation: "OPERATION_TOUCH", relationship: relationship(text) })) });
await page.setViewportSize({ width: 360, height: 740 });
await explain("user:cy", ["Allowed", "steps between these are not shown", "nested_in_a_long_line_60#member@user:cy"]);
assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
await page.setViewportSize({ width: 1280, height: 900 });
await explain("user:ana", ["Allowed"]);

if (screenshot) await page.waitForTimeout(30_000); // For the charts to have something to show.
const victim = nodes.at(-1);
process.kill(victim.pid, "SIGKILL");
await page.locator("#problems").getByText(victim.name).waitFor();
if (screenshot) await page.screenshot({ path: screenshot, fullPage: true });

traffic.forEach(clearInterval);
await browser.close();
console.log("The status page works.");
