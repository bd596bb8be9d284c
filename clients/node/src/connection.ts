import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import type { IMessageType, PartialMessage } from "@protobuf-ts/runtime";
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

export function failure(code: grpc.status, details: string, cause?: unknown): Error & { code: grpc.status } {
  return Object.assign(new Error(`${code} ${grpc.status[code]}: ${details}`, { cause }), { code, details });
}

const codeOf = (error: unknown) => (error as grpc.ServiceError).code;
const pause = (tries: number) => sleep(Math.random() * Math.min(20 * 4 ** tries, 1000));
export const encoder = <T extends object>(type: IMessageType<T>) => (message: PartialMessage<T>) => Buffer.from(type.toBinary(type.create(message)));
export const decoder = <T extends object>(type: IMessageType<T>) => (bytes: Buffer) => type.fromBinary(bytes);

/** The encoder drops what it does not know, so a misplaced precondition, context or expiry would be left out of a write that is saved. */
function refuseUnknownFields(type: IMessageType<any>, message: any, path = "the request"): void {
  if (typeof message !== "object" || message instanceof Date) {
    throw failure(grpc.status.INVALID_ARGUMENT, `${path} must be a ${type.typeName}; nothing was written`);
  }
  for (const [name, value] of Object.entries<any>(message)) {
    if (value == null || name === "oneofKind") continue;
    if (type.fields.some((field) => field.oneof === name)) {
      refuseUnknownFields(type, value, path);
      continue;
    }
    const field = type.fields.find((field) => field.localName === name);
    if (!field) throw failure(grpc.status.INVALID_ARGUMENT, `${path} has "${name}", which is no field of ${type.typeName}; nothing was written`);
    const inner = field.kind === "map" ? field.V : field;
    if (inner.kind !== "message") continue;
    for (const item of field.kind === "map" || field.repeat ? Object.values(value) : [value]) refuseUnknownFields(inner.T(), item, name);
  }
}

function keyReader({ key, keyFile }: Options): () => string {
  if (!key === !keyFile) throw new Error("give the client either a key or a keyFile");
  let [secret, readAt] = [(key ?? readFileSync(keyFile!, "utf8")).trim(), performance.now()];
  return () => {
    if (keyFile && performance.now() - readAt > 1000) {
      readAt = performance.now();
      try {
        secret = readFileSync(keyFile, "utf8").trim() || secret;
      } catch {} // The last key may still be good.
    }
    return secret;
  };
}

/** Connection makes calls with the key, and tries them again where that is safe. */
export class Connection {
  readonly credentials: grpc.ChannelCredentials;
  readonly settings: grpc.ClientOptions;
  readonly client: grpc.Client;
  readonly #timeoutMs: number;

  constructor(options: Options) {
    const [key, loopback] = [keyReader(options), /^(localhost|127(\.\d+){3}|\[::1\]):/.test(options.endpoint)];
    this.#timeoutMs = options.timeoutMs ?? 5000;
    const host = options.endpoint.replace(/:\d+$/, "").replace(/^\[|\]$/g, "");
    // gRPC would send an IP address as the server's name, which TLS forbids. So it sends another, and the address is checked here.
    const byAddress = isIP(host) ? { checkServerIdentity: (_: string, certificate: PeerCertificate) => checkServerIdentity(host, certificate) } : undefined;
    const plaintext = options.plaintext ?? (loopback && !options.ca);
    this.credentials = plaintext ? grpc.credentials.createInsecure() : grpc.credentials.createSsl(options.ca, null, null, byAddress);
    this.settings = {
      ...(byAddress && { "grpc.ssl_target_name_override": "pemba" }),
      "grpc.service_config": JSON.stringify({ loadBalancingConfig: [{ round_robin: {} }], methodConfig: [] }),
      "grpc.initial_reconnect_backoff_ms": 100,
      "grpc.max_reconnect_backoff_ms": 1000,
      "grpc.keepalive_time_ms": 10_000,
      interceptors: [(call, next) => new grpc.InterceptingCall(next(call), {
        start(metadata, listener, start) {
          metadata.set("authorization", `Bearer ${key()}`);
          start(metadata, listener);
        },
      })],
    };
    this.client = new grpc.Client(options.endpoint, this.credentials, this.settings);
  }

  /** Makes one try, and returns all its responses. */
  #try<Request extends object, Response extends object>(
    method: string, types: [IMessageType<Request>, IMessageType<Response>], request: PartialMessage<Request>, headers: Record<string, string> = {},
  ): Promise<Response[]> {
    const metadata = new grpc.Metadata();
    for (const [name, value] of Object.entries(headers)) metadata.set(name, value);
    return this.client.makeServerStreamRequest(method, encoder(types[0]), decoder(types[1]), request, metadata, { deadline: Date.now() + this.#timeoutMs }).toArray();
  }

  async read<Request extends object, Response extends object>(
    method: string, types: [IMessageType<Request>, IMessageType<Response>], request: PartialMessage<Request>,
  ): Promise<Response[]> {
    for (let tries = 1; ; tries++) {
      try {
        return await this.#try(method, types, request);
      } catch (error) {
        if (codeOf(error) !== grpc.status.UNAVAILABLE || tries === readTries) throw error;
        await pause(tries);
      }
    }
  }

  /** Applies a request once, and returns its token. */
  async write<Request extends object>(method: string, type: IMessageType<Request>, request: PartialMessage<Request>, key: string = randomUUID()): Promise<string> {
    refuseUnknownFields(type, request);
    request = type.create(request); // The caller may change its own while the tries go on.
    for (let tries = 1, end = performance.now() + writeMs; ; tries++) {
      try {
        const [response] = await this.#try(method, [type, OneToken], request, { "idempotency-key": key, "pemba-not-after": `+${(Date.now() + writeMs) * 1000}` });
        return response.token!.token;
      } catch (error) {
        const unsettled = [grpc.status.UNAVAILABLE, grpc.status.DEADLINE_EXCEEDED, grpc.status.CANCELLED, grpc.status.INTERNAL, grpc.status.UNKNOWN].includes(codeOf(error));
        if (!unsettled && tries === 1) throw error;
        if (!unsettled || performance.now() > end) { // A refusal speaks only for its own try.
          throw failure(grpc.status.UNAVAILABLE, `the write may or may not be saved; its last try got: ${(error as Error).message}`, error);
        }
        await pause(tries);
      }
    }
  }
}
