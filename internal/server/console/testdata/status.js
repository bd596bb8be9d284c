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

async function answer(fields = {}, others = []) {
  const node = { name: "n", reachable: true, version: "1.2.3", checks_per_second: 0, p99_ms: 0, refusals_per_second: 0, lag_ms: 0, store_bytes: 0 };
  waiting.pop()({ ok: true, json: () => ({ revision: 7, problems: [], regions: [{ name: "east", nodes: [node] }, ...others], ...fields }) });
  await new Promise(setImmediate);
  timers.pop()();
}

await answer();
assert.match(`${byId.processes}`, /1\.2\.3$/);
const selected = byId.processes.children[0].children[1].children;
await answer();
assert.equal(byId.processes.children[0].children[1].children, selected);
now += 2000;
tick();
assert.equal(`${byId.problems} ${byId.age}`, "Nothing is wrong. Updated 2 s ago.");

now += 2000;
tick();
assert.match(`${byId.problems} ${byId.age}`, /^This node is slow to answer.* Updated 4 s ago/);

await answer();
assert.equal(`${byId.problems} ${byId.age}`, "Nothing is wrong. Updated 0 s ago.");

// From inside a region that is cut off, every report takes 7 s.
const silent = { name: "w", reachable: false, checks_per_second: 0, p99_ms: 0, refusals_per_second: 0, lag_ms: 0 };
for (let i = 0; i < 3; i++) {
  now += 7000;
  tick();
  if (i > 0) assert.equal(document.body.className, "");
  await answer({ lag_unknown: true }, [{ name: "west", nodes: [silent] }]);
}
const lines = (figure) => figure.children[1].children.filter((shape) => shape.attributes.points).map((shape) => shape.attributes.class);
assert.deepEqual(lines(byId.charts.children[0]), ["series0"]);
assert.match(`${byId.charts.children[3]}`, /^Lag of the last node, msunknown/);
assert.match(`${byId.charts.children[2]}`, /^Refusals a second0, but unknown in west/);
assert.equal(`${byId.processes.children[0].children[6]}`, "");
await answer();
assert.deepEqual(lines(byId.charts.children[3]), ["series0", "series0"]);

// The node is killed, and started again. Its voter is then being replaced.
const before = lines(byId.charts.children[0]).length;
waiting.pop()(Promise.reject(new TypeError("failed to fetch")));
await new Promise(setImmediate);
timers.pop()();
await answer({}, [{ name: "west", voter: { name: "old" }, second_voter: { name: "new" }, nodes: [] }]);
assert.equal(lines(byId.charts.children[0]).length, before + 1);
assert.match(`${byId.processes}`, /westold.*westnew/);

await answer({ warnings: ["The disk is filling."] });
assert.equal(`${byId.problems}`, "The disk is filling.");

const advice = { problems: ["Run `pemba promote`."], stops: ["Not safe without `pemba voter override`."] };
await answer(advice);
assert.equal(`${byId.problems} ${byId.stops}`, "Run pemba promote. Not safe without pemba voter override.");
const selectable = () => [byId.problems, byId.stops].map((list) => list.children[0].children[0].children);
const [problem, stop] = selectable();
await answer({ ...advice, problems: ["Run `pemba status`."] });
assert.equal(`${byId.problems}`, "Run pemba status.");
assert.ok(selectable()[0] === problem && selectable()[1] === stop, "text that has not changed was replaced");

waiting.pop()({ ok: false, status: 401 });
await new Promise(setImmediate);
assert.match(`${byId.problems}`, /no longer accepts your key/);
assert.equal(timers.length, 0);
