import { setTimeout as sleep } from "node:timers/promises";
import { v1 } from "@authzed/authzed-node";
import * as grpc from "@grpc/grpc-js";
import type { PartialMessage } from "@protobuf-ts/runtime";
import { Connection, type Options } from "./connection.js";
import { listOf, mistyped, structOf } from "./encoding.js";
import { failure, retryAfterMs } from "./errors.js";
import * as own from "./messages.js";
import { atLeast, join, latest, newer, partsOf } from "./tokens.js";
import { type Check, checkFields, type Freshness, requireNoMore, requireRead, requireToken, type Resources, type Result } from "./types.js";
import { Watcher } from "./watcher.js";

export { protobuf } from "@authzed/authzed-node";
export { v1, join, newer, Watcher, type Options };
export { type ChangeRequest, Effect, type Grant, type Through } from "./messages.js";
export { type Check, create, type Freshness, object, remove, type Resources, type Result, subject, touch } from "./types.js";
export type { Answer } from "./watcher.js";

/** Past this many parts, a node reduces a session's token. */
const sessionParts = 4;
/** The wait for one request at the lowest rate, as a node rounds it. */
const longestProbeDebtMs = 1001;

/** Makes a read. A probe needs only the token of the answer, and may ask for less. */
type Read<T> = (consistency: v1.Consistency | undefined, isProbe?: boolean) => Promise<T>;

/** The calls of a client and of a session. A failure is always an error with a gRPC `code`, and never an answer. */
class Calls {
  constructor(protected readonly connection: Connection) {}

  /** Makes a read that is as fresh as was asked. */
  protected async read<T extends { token: string }>(want: Freshness, call: Read<T>): Promise<T> {
    if (!want.fullyConsistent || !want.token) return call(want.fullyConsistent ? latest : atLeast(want.token));
    // The newest snapshot lacks a write that was lost, so the token is judged too.
    const both = atLeast(join(want.token, (await call(latest, true)).token));
    return call(both).catch(async (error) => { // The probe may have taken the room that the call would have had.
      const waitMs = retryAfterMs(error);
      if (!(waitMs <= longestProbeDebtMs)) throw error;
      await sleep(waitMs + 1); // A timer may ring a millisecond early.
      return call(both);
    });
  }

  protected async wrote(token: string): Promise<string> {
    return token;
  }

  async check(check: Check, ...more: never[]): Promise<Result> {
    requireRead(check, "the check", checkFields);
    requireNoMore("check", more);
    const [{ resource, permission, subject }, context] = [check, structOf(check.context)];
    return this.read(check, async (consistency) => {
      const [answer] = await this.connection.read("/authzed.api.v1.PermissionsService/CheckPermission",
        [v1.CheckPermissionRequest, v1.CheckPermissionResponse], { consistency, resource, permission, subject, context });
      const allowed = answer.permissionship === v1.CheckPermissionResponse_Permissionship.HAS_PERMISSION;
      return { allowed, missing: answer.partialCaveatInfo?.missingRequiredContext ?? [], token: answer.checkedAt!.token };
    });
  }

  /** Returns those of some ids that the subject has the permission on, in the order given. */
  async filter(of: Resources, ids: string[], ...more: never[]): Promise<{ ids: string[]; conditionalIds: string[]; token: string }> {
    const [fields, asked] = [fieldsOf(of, more), listOf(ids, "the ids")];
    return this.read(of, async (consistency, isProbe) => {
      const [{ checkedAt, ...rest }] = await this.connection.read("/pemba.v1.ListService/Filter", [own.FilterRequest, own.FilterResponse], { ...fields, consistency, ids: isProbe ? [] : asked });
      return { ...rest, token: checkedAt!.token };
    });
  }

  /** Describes the resources for your own query, by the relations that your database holds, such as `parent`. */
  async cover(of: Resources, relations: string[] = [], ...more: never[]): Promise<{ exact: boolean; through: own.Through[]; ids: string[]; exceptIds: string[]; token: string }> {
    const fields = fieldsOf(of, more);
    return this.read(of, async (consistency) => {
      const parts = await this.connection.read("/pemba.v1.ListService/Cover", [own.CoverRequest, own.CoverResponse], { ...fields, consistency, through: relations });
      if (!parts.at(-1)?.last) throw failure(grpc.status.UNAVAILABLE, "the cover ended before its last part; ask again");
      const through = new Map<string, own.Through>();
      for (const next of parts.flatMap((part) => part.through)) {
        const name = `${next.relation}#${next.objectType}`;
        through.set(name, { ...next, ids: [...(through.get(name)?.ids ?? []), ...next.ids] });
      }
      return {
        exact: parts.every((part) => part.exact), through: [...through.values()], token: parts[0].coveredAt!.token,
        ids: parts.flatMap((part) => part.ids), exceptIds: parts.flatMap((part) => part.exceptIds),
      };
    });
  }

  async count(of: Resources, limit = 0, ...more: never[]): Promise<{ count: number; conditionalCount: number; more: boolean; token: string }> {
    const fields = fieldsOf(of, more);
    return this.read(of, async (consistency, isProbe) => {
      const [{ countedAt, ...rest }] = await this.connection.read("/pemba.v1.ListService/Count", [own.CountRequest, own.CountResponse], { ...fields, consistency, optionalLimit: isProbe ? 1 : limit });
      return { ...rest, token: countedAt!.token };
    });
  }

  /** Lists the relationships that give a permission on a resource, or take it away. */
  async grants(
    of: Freshness & { resource: v1.ObjectReference; permission: string; expandGroups?: boolean; limit?: number }, ...more: never[]
  ): Promise<{ grants: own.Grant[]; more: boolean; token: string }> {
    requireRead(of, "the request", ["resource", "permission", "expandGroups", "limit"]);
    requireNoMore("grants", more);
    const { resource, permission, expandGroups, limit: optionalLimit } = of;
    return this.read(of, async (consistency) => {
      const [{ listedAt, ...rest }] = await this.connection.read("/pemba.v1.ListService/Grants", [own.GrantsRequest, own.GrantsResponse], { consistency, resource, permission, expandGroups, optionalLimit });
      return { ...rest, token: listedAt!.token };
    });
  }

  /** Applies updates atomically and once, and returns their token. After UNAVAILABLE they may or may not be saved. After any other error they never are. */
  async write(request: PartialMessage<v1.WriteRelationshipsRequest>, idempotencyKey?: string, ...more: never[]): Promise<string> {
    requireNoMore("write", more);
    return this.wrote(await this.connection.write("/authzed.api.v1.PermissionsService/WriteRelationships", v1.WriteRelationshipsRequest, request, idempotencyKey));
  }

  /** Like write, but may also replace a relation's subjects, delete whole objects, and require permissions. */
  async change(request: PartialMessage<own.ChangeRequest>, idempotencyKey?: string, ...more: never[]): Promise<string> {
    requireNoMore("change", more);
    return this.wrote(await this.connection.write("/pemba.v1.ChangeService/Change", own.ChangeRequest, request, idempotencyKey));
  }

  async writeSchema(schema: string, idempotencyKey?: string, ...more: never[]): Promise<string> {
    requireNoMore("writeSchema", more);
    if (typeof schema !== "string") throw mistyped("the schema", "a string", schema); // None would be an empty one.
    return this.wrote(await this.connection.write("/authzed.api.v1.SchemaService/WriteSchema", v1.WriteSchemaRequest, { schema }, idempotencyKey));
  }

  /** Has a node replace a joined token with a single one. After an error, keep the joined token. */
  async reduce(token: string): Promise<string> {
    if (partsOf(token).length < 2) return token;
    const [reduced] = await this.connection.read("/pemba.v1.TokenService/Reduce", [own.OneToken, own.OneToken], { token: { token } });
    return reduced.token!.token;
  }
}

function fieldsOf(of: Resources, moreArguments: unknown[]): own.Resources {
  requireRead(of, "the request", ["type", "permission", "subject", "context"]);
  requireNoMore("the call", moreArguments);
  return { resourceObjectType: of.type, permission: of.permission, subject: of.subject, context: structOf(of.context) };
}

/** A connection to a cluster. Make one, and share it. */
export class Client extends Calls {
  /** SpiceDB's own client, under the same key, for every other call. It retries nothing. */
  readonly official: v1.ZedClientInterface;

  constructor(options: Options) {
    super(new Connection(options));
    this.official = v1.NewClientWithChannelCredentials(options.endpoint, this.connection.channels.credentials, undefined, this.connection.settings);
  }

  /** Starts a session from the token at which an earlier one ended, or from none. */
  session(token?: string | null, ...more: never[]): Session {
    requireNoMore("session", more);
    requireToken(token, "a session's token");
    return new Session(this.connection, token ?? "");
  }

  /** Returns a watcher with no checks. */
  watchChecks(...more: never[]): Watcher {
    requireNoMore("watchChecks", more);
    return new Watcher(this.connection);
  }

  close(): void {
    this.connection.channels.close();
  }
}

/** Keeps one user's newest token, so that they see their own writes, and never an answer older than one that they have seen. */
export class Session extends Calls {
  /** Keep the token between requests, for instance in a cookie. */
  constructor(connection: Connection, public token: string) {
    super(connection);
  }

  protected override async read<T extends { token: string }>(want: Freshness, call: Read<T>): Promise<T> {
    await this.#shorten();
    const token = join(want.token, this.token);
    const answer = await super.read({ token, fullyConsistent: want.fullyConsistent }, call);
    this.#advance(answer.token, token);
    return answer;
  }

  protected override async wrote(token: string): Promise<string> {
    this.#advance(token);
    await this.#shorten();
    return token;
  }

  /** Keeps a token that a node has just given, in place of those that the node judged it to cover. */
  #advance(issued: string, covered = ""): void {
    const judged = partsOf(covered);
    this.token = newer(...partsOf(this.token).filter((part) => !judged.includes(part)), issued);
  }

  async #shorten(): Promise<void> {
    const long = this.token;
    if (partsOf(long).length <= sessionParts) return;
    await this.reduce(long).then((reduced) => this.#advance(reduced, long), () => {}); // The next read reports any fault in it.
  }
}
