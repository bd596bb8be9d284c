import { v1 } from "@authzed/authzed-node";
import type { JsonObject } from "@protobuf-ts/runtime";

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
  /** Arguments for conditions. */
  context?: JsonObject;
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

export const structOf = (context?: JsonObject) => context && v1.PbStruct.fromJson(context);

export const object = (objectType: string, objectId: string): v1.ObjectReference => ({ objectType, objectId });

/** With a relation, the subject is a set, such as a group's members. */
export const subject = (type: string, id: string, optionalRelation = ""): v1.SubjectReference => ({ object: object(type, id), optionalRelation });

const update = (operation: v1.RelationshipUpdate_Operation) =>
  (resource: v1.ObjectReference, relation: string, subject: v1.SubjectReference): v1.RelationshipUpdate => ({ operation, relationship: { resource, relation, subject } });

export const touch = update(v1.RelationshipUpdate_Operation.TOUCH);
export const create = update(v1.RelationshipUpdate_Operation.CREATE);
export const remove = update(v1.RelationshipUpdate_Operation.DELETE);
