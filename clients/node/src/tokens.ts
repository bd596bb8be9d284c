import { v1 } from "@authzed/authzed-node";
import { requireToken } from "./types.js";

export function partsOf(token?: string): string[] {
  requireToken(token, "a token");
  return token ? token.split(".") : [];
}

/** Returns a token that stands for all of some tokens. A node judges each, so they may come from anywhere. */
export function join(...tokens: (string | undefined)[]): string {
  return [...new Set(tokens.flatMap((token) => partsOf(token)))].join(".");
}

/** Returns the newest of some tokens that came straight from nodes. It joins those that have no order, and drops none of them. */
export function newer(...tokens: (string | undefined)[]): string {
  const newest = new Map<string, { part: string; revision: bigint }>();
  for (const part of partsOf(join(...tokens))) {
    const bytes = Buffer.from(part, "base64url");
    const readable = bytes.length === 25 && bytes[0] === 1;
    const [term, revision] = readable ? [bytes.toString("hex", 9, 17), bytes.readBigUInt64BE(1)] : [part, 0n];
    if (revision >= (newest.get(term)?.revision ?? 0n)) newest.set(term, { part, revision });
  }
  return join(...[...newest.values()].map(({ part }) => part));
}

export const atLeast = (token?: string): v1.Consistency | undefined =>
  token ? { requirement: { oneofKind: "atLeastAsFresh", atLeastAsFresh: { token } } } : undefined;

export const latest: v1.Consistency = { requirement: { oneofKind: "fullyConsistent", fullyConsistent: true } };
