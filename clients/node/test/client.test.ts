import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer as createHTTP2Server, type ServerHttp2Stream } from "node:http2";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectTLS } from "node:tls";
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

writeFileSync("keys", "admin read-write secret\nother read-write other-secret\nslow check,rate=100 slow-secret\n");
const node = await start("serve", "--data", "data", "--keys", "keys", "--memory", "256MiB");
const proxy = await start("proxy", "--endpoint", node, "--tls-ca", "api.crt");
const pemba = clientOf(proxy);
const schema = await pemba.writeSchema(`
  caveat office(floor int) { floor == 3 }
  caveat early(now timestamp) { now < timestamp("2200-01-01T00:00:00Z") }
  definition user {}
  definition folder { relation viewer: user }
  definition doc {
    relation parent: folder
    relation viewer: user | user with office | user with early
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

test("a write is applied once though its key file changes to another name between tries", async () => {
  writeFileSync("changing-key", "secret\n");
  const relay = await startRelay();
  const client = clientOf(relay.address, { keyFile: "changing-key" });
  await client.check(mayView("renamed", "cy"));
  relay.losing = true;
  const granted = client.write({ updates: [touch(doc("renamed"), "viewer", user("cy"))] });
  while (!(await pemba.check(mayView("renamed", "cy"))).allowed) await sleep(10);
  await pemba.write({ updates: [remove(doc("renamed"), "viewer", user("cy"))] });
  writeFileSync("changing-key", "other-secret\n");
  await sleep(1100);
  relay.cut();
  relay.losing = false;
  await granted;
  assert.equal((await pemba.check({ ...mayView("renamed", "cy"), fullyConsistent: true })).allowed, false);
});

for (const [subjectName, renews] of [["web", true], ["job", false]] as const) {
  test(`a write's later tries ${renews ? "take" : "do not take"} a new OIDC token of ${renews ? "the same" : "another"} subject`, async () => {
    const tokenOf = (claims: object) => `e30.${Buffer.from(JSON.stringify({ iss: "acme", ...claims })).toString("base64url")}.c2ln`;
    const [first, next] = [tokenOf({ sub: "web", exp: 1, jti: "a" }), tokenOf({ sub: subjectName, exp: 2, jti: "b" })];
    writeFileSync("token", first);
    const seen: unknown[] = [];
    const server = createHTTP2Server().on("stream", async (stream, headers) => {
      if (seen.push(headers.authorization) === 1) {
        writeFileSync("token", next);
        await sleep(1100);
      }
      stream.respond({ ":status": seen.length === 1 ? 503 : 403 }, { endStream: true });
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const client = new Client({ endpoint: `127.0.0.1:${(server.address() as AddressInfo).port}`, keyFile: "token", timeoutMs: 30_000 });
    await assert.rejects(client.write({ updates: [touch(doc("renewed"), "viewer", user("bo"))] }), { code: 14 });
    client.close();
    assert.deepEqual(seen, [`Bearer ${first}`, `Bearer ${renews ? next : first}`]);
  });
}

/** Starts a server, and returns a plaintext client of it. */
async function plainClientOf(server: ReturnType<typeof createServer>): Promise<Client> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const client = new Client({ endpoint: `127.0.0.1:${(server.address() as AddressInfo).port}`, key: "secret", timeoutMs: 30_000 });
  after(() => client.close());
  return client;
}

/** Calls back with each frame of HTTP/2, after some bytes that it passes whole. */
function eachFrame(socket: Socket, prefaceBytes: number, use: (frame: Buffer, type: number, stream: number) => void): void {
  let held = Buffer.alloc(0);
  socket.on("error", () => {}).unref().on("data", (data: Buffer) => {
    for (held = Buffer.concat([held, data]); held.length >= (prefaceBytes || 9) && held.length >= (prefaceBytes || 9 + held.readUIntBE(0, 3)); prefaceBytes = 0) {
      const frame = held.subarray(0, prefaceBytes || 9 + held.readUIntBE(0, 3));
      held = held.subarray(frame.length);
      use(frame, prefaceBytes ? -1 : frame[3], frame.readUInt32BE(5));
    }
  });
}

const uint32 = (n: number) => Buffer.from(n.toString(16).padStart(8, "0"), "hex");
const frameOf = (type: number, flags: number, stream: number, ...parts: Buffer[]) =>
  Buffer.concat([uint32(Buffer.concat(parts).length).subarray(1), Buffer.from([type, flags]), uint32(stream), ...parts]);
const responseOf = (stream: number, headers: Record<string, string>) =>
  frameOf(1, 5, stream, ...Object.entries(headers).map(([name, value]) => Buffer.from(`\0${String.fromCharCode(name.length)}${name}${String.fromCharCode(value.length)}${value}`)));

// internal/lab/lostreply describes the table and the relay.
for (const [i, { name, tries, outcome }] of JSON.parse(readFileSync("cases.json", "utf8")).entries()) {
  test(`a write is ${outcome} after: ${name}`, async () => {
    let sent = 0;
    const client = await plainClientOf(createServer((near) => {
      const far = connectTLS({ host: "127.0.0.1", port: Number(node.split(":")[1]), ca: readFileSync("api.crt"), ALPNProtocols: ["h2"] });
      const struck = new Map<number, string>();
      near.on("close", () => far.destroy());
      eachFrame(near, 24, (frame, type, stream) => {
        const marker = type === 0 ? frame.indexOf("lostreply") : -1;
        const action = marker < 0 ? "answer" : tries[Math.min(sent++, tries.length - 1)];
        if (action === "refuse") frame.write("!", marker);
        else if (action !== "answer") struck.set(stream, action);
        far.write(frame);
      });
      eachFrame(far, 0, (frame, type, stream) => {
        const [how, code] = struck.get(stream)?.split(" ") ?? [];
        if (!how) near.write(frame);
        else if (type > 1 || !(frame[4] & 1)) return;
        else if (how === "reset") near.write(frameOf(3, 0, stream, uint32(Number(code))));
        else if (how === "http") near.write(responseOf(stream, { ":status": code }));
        else if (how === "grpc") near.write(responseOf(stream, { ":status": "200", "content-type": "application/grpc", "grpc-status": code }));
        else near.end(how === "goaway" ? frameOf(7, 0, 0, uint32(stream), uint32(Number(code))) : "");
      });
    }));
    const said = await client.write({ updates: [touch(doc(`lostreply${i}`), "viewer", user("fay"))] })
      .then(() => "saved", (error) => (error.code === 14 && /may or may not be saved/.test(error.message) ? "in doubt" : "not saved"));
    assert.equal(said, outcome);
    assert.equal((await pemba.check({ ...mayView(`lostreply${i}`, "fay"), fullyConsistent: true })).allowed, outcome !== "not saved");
  });
}

test("a call sends all that it was given, or is refused at once", async () => {
  const [loose, update, check]: any[] = [pemba, remove(doc("plan"), "viewer", user("ana")), mayView("plan", "ana")];
  const [all, consistency] = [{ type: "doc", permission: "view", subject: user("ana") }, { requirement: { oneofKind: "fullyConsistent", fullyConsistent: true } }];
  const watcher = loose.watchChecks();
  const calls: [RegExp, () => unknown][] = [
    [/plaintext must be a boolean/, () => new Client({ endpoint: "pemba:1", key: "secret", plaintext: "false" as any })],
    [/session/, () => loose.session("", schema)],
    [/await/, () => loose.write(Promise.resolve({ updates: [update] }))],
    [/await/, () => loose.change({ updates: Promise.resolve([update]) })],
    [/await/, () => loose.write({ updates: [{ ...update, relationship: { ...update.relationship, optionalExpiresAt: Promise.resolve({}) } }] })],
    [/await/, () => loose.writeSchema(Promise.resolve("definition user {}"))],
    [/await/, () => loose.session().check({ ...check, token: Promise.resolve(schema) })],
    [/await/, () => loose.session(Promise.resolve(schema))],
    [/await/, () => loose.check({ ...check, context: Promise.resolve({}) })],
    [/undefined/, () => loose.write()],
    [/undefined/, () => loose.writeSchema()],
    [/Array/, () => loose.write([])],
    [/Map/, () => loose.write(new Map([["updates", [update]]]))],
    [/Set/, () => loose.write({ updates: new Set([update]) })],
    [/"update"/, () => loose.write(new (class { get update() { return update; } })())],
    [/RelationshipUpdate_Operation/, () => loose.write({ updates: [{ ...update, operation: "OPERATION_DELETE" }] })],
    [/oneofKind/, () => loose.write({ updates: [update], optionalTransactionMetadata: { fields: { by: { kind: { stringValue: "bo" } } } } })],
    [/idempotency key/, () => loose.write({ updates: [update] }, "")],
    [/idempotency key/, () => loose.write({ updates: [update] }, { deadline: 0 })],
    [/more arguments/, () => (touch as any)(doc("plan"), "viewer", user("ana"), { expiresAt: new Date() })],
    [/more arguments/, () => loose.check(check, { token: schema })],
    [/"consistency"/, () => loose.check({ ...check, consistency })],
    [/"consistency"/, () => loose.session().filter({ ...all, consistency }, ["plan"])],
    [/"consistency"/, () => loose.cover({ ...all, consistency })],
    [/"limit"/, () => loose.count({ ...all, limit: 1 })],
    [/"context"/, () => loose.grants({ resource: doc("plan"), permission: "view", context: {} })],
    [/"relation"/, () => loose.check({ ...check, subject: { ...user("ana"), relation: "member" } })],
    [/a string/, () => loose.check({ ...check, token: { token: schema } })],
    [/an array/, () => loose.filter(all, "plan")],
    [/"tags".*Set/, () => loose.check({ ...check, context: { tags: new Set([1]) } })],
    [/"floor" is NaN/, () => loose.check({ ...check, context: { floor: NaN } })],
    [/invalid date/, () => loose.check({ ...check, context: { now: new Date("") } })],
    [/"consistency"/, () => watcher.add([check, { ...check, consistency }])],
    [/no check has the index 0/, () => watcher.remove([0])],
    [/"cluster"/, () => new (Client as any)({ endpoint: node, key: "secret", cluster: "c" })],
  ];
  for (const [message, call] of calls) await assert.rejects(async () => call(), { code: 3, message }, String(call));
  watcher.close();
});

test("a context is read as JSON, and an id may be a number", async () => {
  const update = touch(doc(7 as any), "viewer", user("gus"));
  const token = await pemba.write({ updates: [{ ...update, relationship: { ...update.relationship, optionalCaveat: { caveatName: "early" } } }] });
  assert.equal((await pemba.check({ ...mayView("7", "gus"), token, context: { now: new Date(), ip: undefined } })).allowed, true);
});

test("a filter may be large, and a consistent one is charged once", async () => {
  const ids = Array.from({ length: 5000 }, (_, i) => String(i).padStart(1000, "d"));
  let token = "";
  for (let i = 0; i < ids.length; i += 1000) token = await pemba.write({ updates: ids.slice(i, i + 1000).map((id) => touch(doc(id), "viewer", user("hal"))) });
  const hals = { type: "doc", permission: "view", subject: user("hal"), token };
  assert.equal((await pemba.filter(hals, ids)).ids.length, ids.length);
  assert.equal((await clientOf(node, { key: "slow-secret" }).filter({ ...hals, fullyConsistent: true }, ids.slice(0, 1000))).ids.length, 1000);
});

test("no call in plaintext goes to a web proxy", async () => {
  let tunnels = 0;
  const webProxy = createServer((socket) => (tunnels++, socket.destroy())).listen(0, "127.0.0.1").unref();
  await once(webProxy, "listening");
  const before = process.env;
  process.env = { grpc_proxy: `http://127.0.0.1:${(webProxy.address() as AddressInfo).port}` };
  try {
    const client = await plainClientOf(createHTTP2Server().on("stream", (stream) => stream.respond({ ":status": 403 }, { endStream: true })));
    await assert.rejects(client.check(mayView("plan", "ana")), { code: 7 });
    await assert.rejects(client.watchChecks()[Symbol.asyncIterator]().next(), { code: 7 });
  } finally {
    process.env = before;
  }
  assert.equal(tunnels, 0);
});

/** Returns a client of a server that takes 100 calls on a connection, refuses writes as a node would, and hands over all other calls. */
const clientOfStandIn = (take: (stream: ServerHttp2Stream, headers: Record<string, unknown>) => void) =>
  plainClientOf(createHTTP2Server({ settings: { maxConcurrentStreams: 100 } }).on("stream", (stream: ServerHttp2Stream, headers) => {
    const grpc = { ":status": 200, "content-type": "application/grpc" };
    stream.on("error", () => {});
    if (headers[":path"]!.includes("Write")) return stream.respond({ ...grpc, "grpc-status": 9, "x-request-id": headers["x-request-id"] }, { endStream: true });
    stream.respond(grpc);
    take(stream, headers);
  }));

const checkpoint = Buffer.from("0000000005" + "0a030a0174", "hex");

/** Sends checkpoints, as a node does that has taken in no check. */
function keepVouching(stream: ServerHttp2Stream): void {
  const ticks = setInterval(() => stream.write(checkpoint), 200);
  stream.on("close", () => clearInterval(ticks));
}

test("open streams leave room for a write, and a Watch has no deadline", async () => {
  const timeouts: unknown[] = [];
  const client = await clientOfStandIn((stream, headers) => (String(headers[":path"]).endsWith("/Watch") ? timeouts.push(headers["grpc-timeout"]) : keepVouching(stream)));
  await assert.rejects(client.write({}), { code: 9 }); // The client then knows the limit.
  const watchers = Array.from({ length: 120 }, () => client.watchChecks());
  const watches = Array.from({ length: 120 }, () => client.official.watch(v1.WatchRequest.create()).on("error", () => {}));
  try {
    await assert.rejects(client.write({}), { code: 9 });
    await assert.rejects(client.official.promises.writeSchema({ schema: "" }), { code: 9 });
    while (timeouts.length < watches.length) await sleep(10);
    assert.deepEqual(timeouts.filter(Boolean), []);
  } finally {
    watchers.forEach((watcher) => watcher.close());
    watches.forEach((watch) => watch.cancel());
  }
});

test("a watcher fails when its checkpoints arrive ever later", { timeout: 60_000 }, async () => {
  const client = await clientOfStandIn((stream) => {
    let secondsOpen = 0;
    const ticks = setInterval(() => {
      const stamped = Buffer.from("000000000e" + "0a030a0174" + "19" + "00".repeat(8), "hex");
      stamped.writeDoubleLE((secondsOpen += 0.02), stamped.length - 8);
      stream.write(stamped);
    }, 200);
    stream.on("close", () => clearInterval(ticks));
  });
  await assert.rejects(client.watchChecks()[Symbol.asyncIterator]().next(), { code: 14, message: /not confirmed/ });
});

test("a watcher asks for full consistency, drops a removed check's answer, and fails a check that stays unanswered", { timeout: 60_000 }, async () => {
  let heard = Buffer.alloc(0);
  const client = await clientOfStandIn((stream) => {
    keepVouching(stream);
    stream.on("data", (data: Buffer) => {
      heard = Buffer.concat([heard, data]);
      if (data.includes("view")) stream.write(Buffer.from("0000000011" + "0a030a0174" + "120408001002" + "120408011002", "hex")); // The checks 0 and 1 are allowed.
    });
  });
  const watcher = client.watchChecks();
  const answers = watcher[Symbol.asyncIterator]();
  watcher.add([{ ...mayView("a", "ana"), fullyConsistent: true }, mayView("b", "ana"), mayView("c", "ana")]);
  watcher.remove([0]);
  assert.deepEqual((await answers.next()).value.map(({ index }: any) => index), [1]);
  assert.ok(heard.includes(Buffer.from("0a022001", "hex")), "fully_consistent was not sent");
  await assert.rejects(answers.next(), { code: 14, message: /not answered the watched check 2/ });
});
