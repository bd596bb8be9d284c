import { v1 } from "@authzed/authzed-node";
import * as grpc from "@grpc/grpc-js";
import { type Connection, decoder, encoder, failure } from "./connection.js";
import { WatchChecksRequest, WatchChecksResponse } from "./messages.js";
import { atLeast, newer } from "./tokens.js";
import { type Check, type Result, structOf } from "./types.js";

const maxSilenceMs = 5000;
const checksPerRequest = 1000;

/** The new answer of a watched check. With an error, it is not allowed. */
export interface Answer extends Result {
  index: number;
  error?: { code: number; message: string };
}

/** Yields the answers that are new or have changed. It throws after 5 s without word from its node, and no answer may be trusted after that. */
export class Watcher implements AsyncIterable<Answer[]> {
  readonly #stream;
  readonly #silence = setTimeout(() => this.#end(failure(grpc.status.UNAVAILABLE, "the node has not confirmed the watched checks for 5 s")), maxSilenceMs);
  /** Each check's newest answer, so that a slow reader is never given old news. */
  readonly #unread = new Map<number, Answer>();
  #added = 0;
  #ended?: { error?: Error };
  #wake = () => {};

  constructor(connection: Connection) {
    this.#stream = connection.client.makeBidiStreamRequest("/pemba.v1.WatchedCheckService/WatchChecksBidi", encoder(WatchChecksRequest), decoder(WatchChecksResponse));
    this.#stream.on("error", (error) => this.#end(error));
    this.#stream.on("status", ({ code, details }) => this.#end(failure(code || grpc.status.UNAVAILABLE, details)));
    this.#stream.on("data", ({ checkedAt, changes }: WatchChecksResponse) => {
      if (changes.length === 0 && !this.#ended) this.#silence.refresh();
      for (const { index, permissionship, error, missing } of changes) {
        const allowed = permissionship === v1.CheckPermissionResponse_Permissionship.HAS_PERMISSION;
        this.#unread.set(index, { index, allowed, missing, token: checkedAt!.token, error });
      }
      this.#wake();
    });
    this.#stream.write({}); // The node's checkpoints begin with this.
  }

  /** Begins to watch some checks, and returns the index of the first. The others follow it. */
  add(checks: Omit<Check, "fullyConsistent">[]): number {
    const items = checks.map(({ resource, permission, subject, context }) => ({ resource, permission, subject, context: structOf(context) }));
    const consistency = atLeast(checks.reduce((token, check) => (check.token ? newer(token, check.token) : token), ""));
    for (let i = 0; i < items.length; i += checksPerRequest) this.#stream.write({ consistency, items: items.slice(i, i + checksPerRequest) });
    this.#added += items.length;
    return this.#added - items.length;
  }

  remove(indexes: number[]): void {
    this.#stream.write({ remove: indexes });
  }

  /** Ends the iteration without an error. */
  close(): void {
    this.#end();
  }

  #end(error?: Error): void {
    this.#ended ??= { error };
    clearTimeout(this.#silence);
    this.#stream.cancel();
    this.#wake();
  }

  async *[Symbol.asyncIterator](): AsyncIterator<Answer[]> {
    try {
      while (!this.#ended) {
        const answers = [...this.#unread.values()];
        this.#unread.clear();
        if (answers.length > 0) yield answers;
        else await new Promise<void>((wake) => (this.#wake = wake));
      }
      if (this.#ended.error) throw this.#ended.error;
    } finally {
      this.close();
    }
  }
}
