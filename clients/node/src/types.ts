import { v1 } from "@authzed/authzed-node";
import { mistyped, requireFields } from "./encoding.js";
import { invalid } from "./errors.js";

/** How fresh an answer must be. Any answer is at most 5 s stale. */
export interface Freshness {
  /** The answer reflects the write that this token came from. */
  token?: string;
  /** The answer reflects every acknowledged write, at the cost of a trip between regions. */
  fullyConsistent?: boolean;
}

export interface Check extends Freshness {
  resource: v1.ObjectReference;
  permission: string;
  subject: v1.SubjectReference;
  /** Arguments for conditions, as JSON.stringify would write them. */
  context?: Record<string, unknown>;
}

export interface Result {
  allowed: boolean;
  /** The arguments that conditions lacked. If there are any, the check is not allowed. */
  missing: string[];
  token: string;
}

/** The resources of one type on which a subject has a permission. */
export interface Resources extends Omit<Check, "resource"> {
  type: string;
}

export const checkFields = ["resource", "permission", "subject", "context"];

/** Refuses the arguments of a read if any would be ignored. */
export function requireRead(read: Freshness, path: string, fields: readonly string[]): void {
  requireFields(read, path, [...fields, "token", "fullyConsistent"]);
  requireToken(read.token, `the token of ${path}`);
  if (typeof (read.fullyConsistent ?? false) !== "boolean") throw mistyped("fullyConsistent", "a boolean", read.fullyConsistent);
}

export function requireToken(token: unknown, path: string): void {
  if (typeof (token ?? "") !== "string") throw mistyped(path, "a string", token);
}

/** Refuses the arguments that a function has no use for, such as options that another client would take. */
export function requireNoMore(name: string, more: unknown[]): void {
  if (more.some((argument) => argument !== undefined)) throw invalid(`${name} was given more arguments than it takes`);
}

export const object = (objectType: string, objectId: string): v1.ObjectReference => ({ objectType, objectId });

/** With a relation, the subject is a set, such as a group's members. */
export const subject = (type: string, id: string, optionalRelation = ""): v1.SubjectReference => ({ object: object(type, id), optionalRelation });

const update = (operation: v1.RelationshipUpdate_Operation) =>
  (resource: v1.ObjectReference, relation: string, subject: v1.SubjectReference, ...more: never[]): v1.RelationshipUpdate => {
    requireNoMore("an update", more);
    return { operation, relationship: { resource, relation, subject } };
  };

export const touch = update(v1.RelationshipUpdate_Operation.TOUCH);
export const create = update(v1.RelationshipUpdate_Operation.CREATE);
export const remove = update(v1.RelationshipUpdate_Operation.DELETE);
