// Runs the explain box against a stand-in for the browser, whose replies come when the test says.

import assert from "node:assert/strict";
import { Element } from "./element.js";

const form = new Element(), box = new Element(), waiting = [];
form.elements = { resource: { value: "doc:plan" }, permission: { value: "view" }, subject: {}, context: { value: "" } };
globalThis.document = { createElement: () => new Element(), getElementById: (id) => ({ explain: form, explanation: box })[id] };
globalThis.location = { origin: "" };
let sent;
globalThis.fetch = (_, { body }) => new Promise((resolve) => { sent = body; waiting.push(resolve); });
await import("./page/explain.js");

// ask submits the form, and returns a function that delivers the reply.
function ask(subject) {
  form.elements.subject.value = subject;
  const shown = form.listener({ target: form, preventDefault() {} }), reply = waiting.pop();
  return (verdict) => {
    reply(Response.json({ permissionship: `PERMISSIONSHIP_${verdict}_PERMISSION`, checkedAt: { token: "t" } }));
    return shown;
  };
}

const answerAna = ask("user:ana"), answerBob = ask("user:bob");
await answerBob("NO");
await answerAna("HAS");
assert.match(`${box}`, /Denied: doc:plan#view@user:bob/);

const answerGroup = ask("group:eng#member");
assert.doesNotMatch(`${box}`, /Denied/);
form.elements.subject.value = "user:bob";
await answerGroup("HAS");
assert.match(`${box}`, /Allowed: doc:plan#view@group:eng#member/);

const context = '{"id":9007199254740993,"ids":[-9007199254740993,3],"share":0.9007199254740993,"note":"\\" 9007199254740993"}';
form.elements.context.value = context;
await ask("user:ana")("HAS");
assert.deepEqual(JSON.parse(sent).context, {
  id: { "\0integer": "9007199254740993" }, ids: [{ "\0integer": "-9007199254740993" }, 3], share: 0.9007199254740993, note: '" 9007199254740993',
});
assert.ok(`${box}`.includes(context), `${box}`);
