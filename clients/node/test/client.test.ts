import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer as createHTTP2Server } from "node:http2";
import { type AddressInfo, connect, createServer } from "node:net";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, create, Effect, join, newer, object, protobuf, remove, subject, touch, v1 } from "@quillhouse/pemba";

async function start(...args: string[]): Promise<string> {
  const process = spawn(globalThis.process.env.PEMBA!, [...args, "--listen", "127.0.0.1:0", "--tls-cert", "api.crt", "--tls-key", "api.key"]);
  after(() => process.kill("SIGKILL"));
  for await (const line of createInterface(process.stderr)) {
    const address = /listening for .* address=(\S+)/.exec(line)?.[1];
    if (address) {
      process.stderr.resume();
      return address;
    }
    console.log(line);
  }
  throw new Error(`pemba ${args[0]} has ended`);
}

function clientOf(endpoint: string, key: { key: string } | { keyFile: string } = { key: "secret" }): Client {
  const client = new Client({ endpoint, ca: readFileSync("api.crt"), timeoutMs: 30_000, ...key });
  after(() => client.close());
  return client;
}

const node = await start("serve", "--data", "data", "--key", "secret", "--memory", "256MiB");
const proxy = await start("proxy", "--endpoint", node, "--tls-ca", "api.crt");
const pemba = clientOf(proxy);
const schema = await pemba.writeSchema(`
  caveat office(floor int) { floor == 3 }
  definition user {}
  definition folder { relation viewer: user }
  definition doc {
    relation parent: folder
    relation viewer: user | user with office
    relation banned: user
    permission view = (viewer + parent->viewer) - banned
  }`);
const [doc, user] = [(id: string) => object("doc", id), (id: string) => subject("user", id)];
const mayView = (id: string, name: string) => ({ resource: doc(id), permission: "view", subject: user(name) });

/** Returns the address of a relay to the node. While `losing` is set, the node's replies are dropped. */
async function startRelay(host = "127.0.0.1") {
  const relay = { address: "", losing: false, cut: () => {} };
  const server = createServer((client) => {
    const onward = connect(Number(node.split(":")[1]), "127.0.0.1");
    relay.cut = () => [client, onward].forEach((socket) => socket.destroy());
    for (const socket of [client, onward]) socket.on("error", () => {}).unref();
    client.pipe(onward).on("data", (data) => relay.losing || client.write(data));
  }).listen(0, host).unref();
  await once(server, "listening");
  relay.address = `${host}:${(server.address() as AddressInfo).port}`;
  return relay;
}

test("a session sees its own writes, and a token is judged", async () => {
  const session = pemba.session(schema);
  const shared = await session.write({ updates: [touch(doc("plan"), "viewer", user("ana"))] });
  assert.equal((await session.check(mayView("plan", "ana"))).allowed, true);
  const revoked = await session.write({ updates: [remove(doc("plan"), "viewer", user("ana"))] });
  assert.equal((await pemba.session(session.token).check({ ...mayView("plan", "ana"), token: shared, fullyConsistent: true })).allowed, false);
  assert.deepEqual([session.token, newer(revoked, shared), newer(shared, "garbled")], [revoked, revoked, `${shared}.garbled`]);
  assert.equal(await pemba.reduce(join(shared, revoked)), revoked);
  await assert.rejects(pemba.session("garbled").check({ ...mayView("plan", "ana"), fullyConsistent: true }), { code: 3 });
  await assert.rejects(pemba.write({ updates: [touch(doc("plan"), "owner", user("ana"))] }), { code: 9 });
});

test("a write with a field that would be dropped is refused", async () => {
  const { operation, relationship } = touch(doc("strict"), "viewer", user("ana"));
  const withPayload = (payload: object) => ({ updates: [{ operation, relationship: { ...relationship, ...payload } }] });
  for (const request of [
    { ...withPayload({}), requiredPermissions: [mayView("strict", "bo")] },
    withPayload({ optionalCaveat: { caveatName: "office", context: { floor: 2 } } }),
    withPayload({ optionalExpiresAt: new Date() }),
  ]) {
    await assert.rejects(pemba.write(request), { code: 3, message: /nothing was written/ });
  }
  await assert.rejects(pemba.write(withPayload({ optionalExpiresAt: protobuf.Timestamp.fromDate(new Date()) })), { message: /expiration/ }); // It reaches the schema.
  const session = pemba.session(null);
  await session.write(withPayload({ optionalCaveat: { caveatName: "office", context: v1.PbStruct.fromJson({ floor: 3 }) } }));
  assert.equal((await session.check(mayView("strict", "ana"))).allowed, true);
  await session.write({ updates: [remove(doc("strict"), "viewer", user("ana"))], optionalTransactionMetadata: v1.PbStruct.fromJson({ tags: [{ a: null }] }) });
});

test("a write that a balancer answers with an error of its own is tried again", async () => {
  let tries = 0;
  const balancer = createHTTP2Server().on("stream", (stream) => stream.respond(++tries === 1 ? { ":status": 500 } : { ":status": 403 }, { endStream: true }));
  await once(balancer.listen(0, "127.0.0.1").unref(), "listening");
  const client = new Client({ endpoint: `127.0.0.1:${(balancer.address() as AddressInfo).port}`, key: "secret", timeoutMs: 30_000 });
  await assert.rejects(client.write({ updates: [touch(doc("strict"), "viewer", user("bo"))] }), { code: 14, message: /may or may not be saved/ });
  client.close();
});

test("every field of Pemba's own calls arrives", async () => {
  const folders = Array.from({ length: 900 }, (_, i) => String(i).padStart(400, "f"));
  await pemba.write({ updates: folders.map((id) => touch(object("folder", id), "viewer", user("bo"))) });
  const token = await pemba.change({
    updates: ["a", "b", "gone"].map((id) => touch(doc(id), "parent", subject("folder", folders[0]))).concat(touch(doc("b"), "banned", user("bo"))),
    replace: [{ resource: doc("c"), relation: "viewer", subjects: [{ ...user("bo"), optionalCaveat: { caveatName: "office" } }] }],
  }).then(() => pemba.change({ deleteObjects: [doc("gone")], requiredPermissions: [mayView("a", "bo")] }));
  await assert.rejects(pemba.change({ deleteObjects: [doc("a")], requiredPermissions: [mayView("b", "bo")] }), { code: 9 });

  const bos = { type: "doc", permission: "view", subject: user("bo"), token };
  assert.deepEqual((await pemba.check({ ...mayView("c", "bo"), token })).missing, ["floor"]);
  const { ids, conditionalIds } = await pemba.filter(bos, ["gone", "c", "b", "a"]);
  assert.deepEqual([ids, conditionalIds], [["a"], ["c"]]);
  const { count, more } = await pemba.count({ ...bos, context: { floor: 3 } }, 1);
  assert.deepEqual([count, more], [1, true]);
  const cover = await pemba.cover({ ...bos, context: { floor: 3 } }, ["parent"]);
  assert.deepEqual([cover.exact, cover.ids, cover.exceptIds, cover.through.map((t) => [t.relation, t.objectType, t.ids.length])], [true, ["c"], ["b"], [["parent", "folder", 900]]]);
  const { grants } = await pemba.grants({ resource: doc("b"), permission: "view", token });
  assert.deepEqual(grants.map((g) => [g.effect, g.relationship?.relation]).sort(), [[Effect.GRANT, "viewer"], [Effect.BAN, "banned"]]);
  assert.match((await pemba.official.promises.readSchema(v1.ReadSchemaRequest.create())).schemaText, /definition folder/);
});

test("a write whose reply is lost is applied once", async () => {
  const relay = await startRelay();
  const client = clientOf(relay.address);
  await client.check(mayView("once", "cy"));
  relay.losing = true;
  const created = client.write({ updates: [create(doc("once"), "viewer", user("cy"))] });
  while (!(await pemba.check(mayView("once", "cy"))).allowed) await sleep(10);
  await pemba.write({ updates: [remove(doc("once"), "viewer", user("cy"))] });
  relay.cut();
  relay.losing = false;
  await created;
  assert.equal((await pemba.check({ ...mayView("once", "cy"), fullyConsistent: true })).allowed, false);
});

test("a watcher reports changes, and fails when its node falls silent", async () => {
  const relay = await startRelay();
  const watcher = clientOf(relay.address).watchChecks();
  const answers = watcher[Symbol.asyncIterator]();
  const next = async () => (await answers.next()).value.map(({ index, allowed, error }: any) => [index, allowed, error?.code]);
  const token = await pemba.write({ updates: [touch(doc("open"), "viewer", user("di"))] });
  watcher.add([{ ...mayView("open", "di"), token }, mayView("open", "di"), { ...mayView("open", "di"), permission: "edit" }]);
  assert.deepEqual(await next(), [[0, true, undefined], [1, true, undefined], [2, false, 9]]);
  watcher.remove([0]);
  assert.equal(watcher.add([mayView("open", "ed")]), 3);
  assert.deepEqual(await next(), [[3, false, undefined]]);
  await pemba.write({ updates: [remove(doc("open"), "viewer", user("di"))] });
  assert.deepEqual(await next(), [[1, false, undefined]]);
  relay.losing = true;
  await assert.rejects(next(), /not confirmed/);
  relay.cut();
});

test("a certificate for another address is refused", { skip: process.platform !== "linux" }, async () => {
  await assert.rejects(clientOf((await startRelay("127.0.0.2")).address).check(mayView("plan", "ana")), /127.0.0.2 is not in the cert/);
});

test("a key file is read again", async () => {
  writeFileSync("key", "wrong\n");
  const client = clientOf(node, { keyFile: "key" });
  await assert.rejects(client.check(mayView("plan", "ana")), { code: 7 });
  writeFileSync("key", "secret\n");
  await sleep(1100);
  await client.check(mayView("plan", "ana"));
});
