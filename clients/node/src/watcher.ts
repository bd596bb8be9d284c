import { v1 } from "@authzed/authzed-node";
import * as grpc from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { encode, listOf, structOf } from "./encoding.js";
import { failure, invalid } from "./errors.js";
import { WatchChecksRequest, WatchChecksResponse } from "./messages.js";
import { atLeast, latest, newer } from "./tokens.js";
import { type Check, checkFields, requireNoMore, requireRead, type Result } from "./types.js";

const maxSilenceMs = 5000;
/** The share of the time by which the node's clock may be slower than the client's. */
const maxDrift = 0.001;
const checksPerRequest = 1000;

/** The new answer of a watched check. With an error, it is not allowed. */
export interface Answer extends Result {
  index: number;
  error?: { code: number; message: string };
}

/**
 * Yields the answers that are new or have changed. It throws after 5 s without recent word from its node,
 * or without the first answer of a check. No answer may be trusted after that.
 */
export class Watcher implements AsyncIterable<Answer[]> {
  readonly #stream;
  #silence?: NodeJS.Timeout;
  /** The last checkpoint, and how much longer it took to arrive than the quickest did. Those of version 7 bear no time. */
  #checkpoint = { arrivedAtMs: 0, secondsOpen: 0, delayMs: 0 };
  /** The checks that were added and not removed, and whether each has had an answer. The node may answer others until it reads their removal. */
  readonly #watched = new Map<number, boolean>();
  /** Each check's newest answer, so that a slow reader is never given old news. */
  readonly #unread = new Map<number, Answer>();
  #added = 0;
  #ended?: { error?: Error };
  #wake = () => {};

  constructor(connection: Connection) {
    this.#stream = connection.stream("/pemba.v1.WatchedCheckService/WatchChecksBidi", WatchChecksResponse);
    this.#awaitCheckpoint(0);
    this.#stream.on("error", (error) => this.#end(error));
    this.#stream.on("status", ({ code, details }) => this.#end(failure(code || grpc.status.UNAVAILABLE, details)));
    this.#stream.on("data", ({ checkedAt, changes, secondsOpen }: WatchChecksResponse) => {
      if (changes.length === 0 && !this.#ended) this.#awaitCheckpoint(secondsOpen);
      for (const { index, permissionship, error, missing } of changes) {
        if (!this.#watched.has(index)) continue;
        this.#watched.set(index, true);
        const allowed = permissionship === v1.CheckPermissionResponse_Permissionship.HAS_PERMISSION;
        this.#unread.set(index, { index, allowed, missing, token: checkedAt!.token, error });
      }
      this.#wake();
    });
    this.#stream.write(encode(WatchChecksRequest, {})); // The node's checkpoints begin with this.
  }

  #awaitCheckpoint(secondsOpen: number): void {
    const last = this.#checkpoint, arrivedAtMs = performance.now();
    const gainedMs = (arrivedAtMs - last.arrivedAtMs) * (1 - maxDrift) - (secondsOpen - last.secondsOpen) * 1000;
    const delayMs = last.secondsOpen > 0 ? Math.max(0, last.delayMs + gainedMs) : 0;
    this.#checkpoint = { arrivedAtMs, secondsOpen, delayMs };
    clearTimeout(this.#silence);
    const giveUp = () => this.#end(failure(grpc.status.UNAVAILABLE, "the node has not confirmed the watched checks for 5 s"));
    this.#silence = setTimeout(giveUp, Math.max(0, maxSilenceMs - delayMs));
  }

  /** Begins to watch some checks, and returns the index of the first. The others follow it. If it throws, it has added none. */
  add(checks: Check[], ...more: never[]): number {
    requireNoMore("add", more);
    const items = listOf(checks, "the checks").map((check, i) => {
      requireRead(check, `checks[${i}]`, checkFields);
      return { resource: check.resource, permission: check.permission, subject: check.subject, context: structOf(check.context) };
    });
    const consistency = atLeast(checks.reduce((token, check) => (check.token ? newer(token, check.token) : token), ""));
    // A request's consistency holds for all later ones too.
    const requests = checks.some((check) => check.fullyConsistent) ? [encode(WatchChecksRequest, { consistency: latest })] : [];
    for (let i = 0; i < items.length; i += checksPerRequest) requests.push(encode(WatchChecksRequest, { consistency, items: items.slice(i, i + checksPerRequest) }));

    const [first, end] = [this.#added, (this.#added += items.length)];
    for (let index = first; index < end; index++) this.#watched.set(index, false);
    setTimeout(() => this.#requireAnswers(first, end), maxSilenceMs).unref();
    for (const request of requests) this.#stream.write(request);
    return first;
  }

  #requireAnswers(first: number, end: number): void {
    for (let index = first; index < end && !this.#ended; index++) {
      if (this.#watched.get(index) === false) this.#end(failure(grpc.status.UNAVAILABLE, `the node has not answered the watched check ${index} within 5 s`));
    }
  }

  /** Stops watching some checks. No answer for them is yielded after this. */
  remove(indexes: number[], ...more: never[]): void {
    requireNoMore("remove", more);
    for (const index of listOf(indexes, "the indexes")) {
      if (!Number.isInteger(index) || index < 0 || index >= this.#added) throw invalid(`no check has the index ${index}`);
    }
    for (const index of indexes) {
      this.#watched.delete(index);
      this.#unread.delete(index);
    }
    this.#stream.write(encode(WatchChecksRequest, { remove: indexes }));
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
