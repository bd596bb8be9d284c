import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import * as grpc from "@grpc/grpc-js";
import type { IMessageType, PartialMessage } from "@protobuf-ts/runtime";
import { Channels } from "./channels.js";
import { encode, mistyped, requireFields } from "./encoding.js";
import { codeOf, failure, invalid } from "./errors.js";
import { OneToken } from "./messages.js";

export interface Options {
  /** The HOST:PORT of a proxy or a node. Calls are spread over the addresses of a name. */
  endpoint: string;
  /** Give either a key's secret, or a file with a secret or an OIDC token. The file is read again each second. */
  key?: string;
  keyFile?: string;
  /** The authority to trust, in PEM. Without it, loopback is reached in plaintext, and all else with the system's authorities. */
  ca?: Buffer;
  plaintext?: boolean;
  /** How long one try may take. The default is 5,000. */
  timeoutMs?: number;
}

const readTries = 4;
/** A write is tried for this long, and no try is saved this long after it was sent. */
const writeMs = 60_000;

/** A node repeats this header. So an error without it is of the connection or of a balancer, which may have passed the call on. */
const requestID = "x-request-id";
const isFromNode = (error: unknown) => (error as grpc.ServiceError).metadata?.get(requestID).length > 0;

const isPrintable = (text: unknown) => typeof text === "string" && /^[ -~]+$/.test(text);
const pause = (tries: number) => sleep(Math.random() * Math.min(20 * 4 ** tries, 1000));

function keyReader({ key, keyFile }: Options): () => string {
  if (!key === !keyFile) throw new Error("give the client either a key or a keyFile");
  let [secret, readAt] = [(key ?? readFileSync(keyFile!, "utf8")).trim(), performance.now()];
  if (secret && !isPrintable(secret)) throw new Error("the key must be printable ASCII");
  return () => {
    if (keyFile && performance.now() - readAt > 1000) {
      readAt = performance.now();
      try {
        const next = readFileSync(keyFile, "utf8").trim();
        if (isPrintable(next)) secret = next;
      } catch {} // The last key may still be good.
    }
    return secret;
  };
}

/** Returns the claims that say whose an OIDC token is, or undefined for any other secret. */
function bearerOf(secret: string): object | undefined {
  try {
    const claims = JSON.parse(Buffer.from(/^[\w-]+\.([\w-]+)\.[\w-]+$/.exec(secret)![1], "base64url").toString());
    return claims.iss ? { ...claims, exp: 0, iat: 0, nbf: 0, jti: 0 } : undefined;
  } catch {
    return undefined;
  }
}

/** Whether two secrets are tokens that differ only in when they were issued, so that a node gives both one name. */
function isRenewal(secret: string, next: string): boolean {
  const bearer = bearerOf(secret);
  return bearer !== undefined && isDeepStrictEqual(bearer, bearerOf(next));
}

/** Connection makes calls with the key, and tries them again where that is safe. */
export class Connection {
  readonly channels: Channels;
  /** For any client that is to make its calls under the key, on these channels. */
  readonly settings: grpc.ClientOptions;
  readonly #brief: grpc.Client;
  readonly #streaming: grpc.Client;
  readonly #key: () => string;
  readonly #timeoutMs: number;

  constructor(options: Options) {
    requireFields(options, "the client's options", ["endpoint", "key", "keyFile", "ca", "plaintext", "timeoutMs"]);
    for (const [name, type] of [["plaintext", "boolean"], ["timeoutMs", "number"]] as const) {
      if (options[name] != null && typeof options[name] !== type) throw mistyped(`the option ${name}`, `a ${type}`, options[name]);
    }
    const key = (this.#key = keyReader(options));
    this.#timeoutMs = options.timeoutMs ?? 5000;
    this.channels = new Channels(options);
    this.settings = {
      channelOverride: this.channels.main,
      callInvocationTransformer: this.channels.place,
      interceptors: [(call, next) => new grpc.InterceptingCall(next(call), {
        start(metadata, listener, start) {
          metadata.set("authorization", `Bearer ${key()}`);
          start(metadata, listener);
        },
      })],
    };
    this.#brief = new grpc.Client(options.endpoint, this.channels.credentials, { channelOverride: this.channels.main });
    this.#streaming = new grpc.Client(options.endpoint, this.channels.credentials, this.settings);
  }

  #requireOpen(): void {
    if (this.channels.closed) throw failure(grpc.status.CANCELLED, "the client is closed");
  }

  /** Opens a stream, which takes requests that have been encoded. */
  stream<Response extends object>(method: string, type: IMessageType<Response>): grpc.ClientDuplexStream<Buffer, Response> {
    this.#requireOpen();
    return this.#streaming.makeBidiStreamRequest(method, (bytes: Buffer) => bytes, (bytes) => type.fromBinary(bytes));
  }

  /** Makes one try, and returns all its responses. */
  async #try<Response extends object>(method: string, request: Buffer, type: IMessageType<Response>, secret: string, headers: Record<string, string> = {}): Promise<Response[]> {
    this.#requireOpen();
    const [metadata, options] = [new grpc.Metadata(), { deadline: Date.now() + this.#timeoutMs }];
    for (const [name, value] of Object.entries({ ...headers, authorization: `Bearer ${secret}` })) metadata.set(name, value);
    const responses = await this.#brief.makeServerStreamRequest(method, () => request, (bytes) => type.fromBinary(bytes), request, metadata, options).toArray();
    if (responses.length === 0) throw failure(grpc.status.UNAVAILABLE, "the call ended with no response");
    return responses;
  }

  async read<Request extends object, Response extends object>(
    method: string, types: [IMessageType<Request>, IMessageType<Response>], request: PartialMessage<Request>,
  ): Promise<Response[]> {
    const encoded = encode(types[0], request);
    for (let tries = 1; ; tries++) {
      try {
        return await this.#try(method, encoded, types[1], this.#key());
      } catch (error) {
        if (codeOf(error) !== grpc.status.UNAVAILABLE || tries === readTries) throw error;
        await pause(tries);
      }
    }
  }

  /** Applies a request once, and returns its token. It reports a refusal only if a node has refused every try. */
  async write<Request extends object>(method: string, type: IMessageType<Request>, request: PartialMessage<Request>, key?: string): Promise<string> {
    const encoded = encode(type, request);
    key ??= randomUUID();
    if (!isPrintable(key) || !key.trim()) throw invalid("an idempotency key must be a string of printable ASCII, and not blank");
    this.#requireOpen();
    let secret = this.#key(); // A later one may be of another name, under which the idempotency key is unknown.
    for (let tries = 1, end = performance.now() + writeMs; ; tries++) {
      try {
        const headers = { "idempotency-key": key, "pemba-not-after": `+${(Date.now() + writeMs) * 1000}`, [requestID]: randomUUID() };
        const [response] = await this.#try(method, encoded, OneToken, secret, headers);
        return response.token!.token;
      } catch (error) {
        const passing = [grpc.status.UNAVAILABLE, grpc.status.DEADLINE_EXCEEDED, grpc.status.CANCELLED, grpc.status.INTERNAL, grpc.status.UNKNOWN].includes(codeOf(error));
        if (!passing && tries === 1 && isFromNode(error)) throw error; // A refusal speaks only for its own try.
        if (!passing || this.channels.closed || performance.now() > end) {
          throw failure(grpc.status.UNAVAILABLE, `the write may or may not be saved; its last try got: ${(error as Error).message}`, error);
        }
        await pause(tries);
        const next = this.#key();
        if (isRenewal(secret, next)) secret = next;
      }
    }
  }
}
