// Runs the status page against a node that answers once and then hangs, on a clock that the test moves.

import assert from "node:assert/strict";
import { Element } from "./element.js";

const byId = {}, waiting = [], timers = [];
let now = 0, tick;
const made = () => new Element();
globalThis.document = { body: made(), createElement: made, createElementNS: made, getElementById: (id) => (byId[id] ??= made()) };
globalThis.location = { origin: "" };
globalThis.fetch = () => new Promise((resolve) => waiting.push(resolve));
globalThis.setTimeout = (run) => timers.push(run);
globalThis.setInterval = (run) => (tick = run);
Date.now = () => now;
await import("./page/status.js");

async function answer() {
  const node = { name: "n", reachable: true, version: "1.2.3", checks_per_second: 0, p99_ms: 0, refusals_per_second: 0, lag_ms: 0, store_bytes: 0 };
  waiting.pop()({ ok: true, json: () => ({ revision: 7, problems: [], regions: [{ name: "east", nodes: [node] }] }) });
  await new Promise(setImmediate);
  timers.pop()();
}

await answer();
assert.match(`${byId.processes}`, /1\.2\.3$/);
now += 2000;
tick();
assert.equal(`${byId.problems} ${byId.age}`, "Nothing is wrong. Updated 2 s ago.");

now += 2000;
tick();
assert.match(`${byId.problems} ${byId.age}`, /^This node is slow to answer.* Updated 4 s ago/);

await answer();
assert.equal(`${byId.problems} ${byId.age}`, "Nothing is wrong. Updated 0 s ago.");
