// The messages of proto/pemba/v1. They are described to the official client's own runtime, and reuse its messages.
import { protobuf, v1 } from "@authzed/authzed-node";
import { type IMessageType, MessageType, type PartialFieldInfo, RepeatType, ScalarType } from "@protobuf-ts/runtime";

type Field = (no: number, name: string) => PartialFieldInfo;

const scalar = (T: ScalarType): Field => (no, name) => ({ no, name, kind: "scalar", T });
const nested = (type: IMessageType<any>): Field => (no, name) => ({ no, name, kind: "message", T: () => type });
const list = (of: Field): Field => (no, name) => ({ ...of(no, name), repeat: of === number ? RepeatType.PACKED : RepeatType.UNPACKED }) as PartialFieldInfo;
const [text, flag, number] = [scalar(ScalarType.STRING), scalar(ScalarType.BOOL), scalar(ScalarType.UINT32)];
const [token, struct, time, object] = [nested(v1.ZedToken), nested(v1.PbStruct), nested(protobuf.Timestamp), nested(v1.ObjectReference)];
const checks = list(nested(v1.CheckBulkPermissionsRequestItem));

/** Describes a message whose fields are numbered from 1, in the order given. */
function message<T extends object>(name: string, fields: Record<keyof T, Field>): IMessageType<T> {
  return new MessageType<T>(`pemba.v1.${name}`, Object.entries<Field>(fields).map(([name, field], i) => field(i + 1, name)));
}

export interface Resources {
  consistency?: v1.Consistency;
  resourceObjectType: string;
  permission: string;
  subject?: v1.SubjectReference;
  context?: v1.PbStruct;
}
const resources = { consistency: nested(v1.Consistency), resourceObjectType: text, permission: text, subject: nested(v1.SubjectReference), context: struct };

/** Every resource whose `relation` names one of these objects. */
export interface Through { relation: string; objectType: string; ids: string[] }
export interface CoverResponse { coveredAt?: v1.ZedToken; exact: boolean; through: Through[]; ids: string[]; exceptIds: string[]; last: boolean }
export const CoverRequest = message<Resources & { through: string[] }>("CoverRequest", { ...resources, through: list(text) });
export const CoverResponse = message<CoverResponse>("CoverResponse", {
  coveredAt: token, exact: flag, through: list(nested(message<Through>("Through", { relation: text, objectType: text, ids: list(text) }))),
  ids: list(text), exceptIds: list(text), last: flag,
});

export const FilterRequest = message<Resources & { ids: string[] }>("FilterRequest", { ...resources, ids: list(text) });
export const FilterResponse = message<{ checkedAt?: v1.ZedToken; ids: string[]; conditionalIds: string[] }>(
  "FilterResponse", { checkedAt: token, ids: list(text), conditionalIds: list(text) });

export const CountRequest = message<Resources & { optionalLimit: number }>("CountRequest", { ...resources, optionalLimit: number });
export const CountResponse = message<{ countedAt?: v1.ZedToken; count: number; conditionalCount: number; more: boolean }>(
  "CountResponse", { countedAt: token, count: number, conditionalCount: number, more: flag });

export enum Effect { GRANT = 1, BAN = 2, EXEMPTION = 3 }
export interface Grant {
  effect: Effect;
  relationship?: v1.Relationship;
  through: v1.ObjectReference[];
  expiresAt?: protobuf.Timestamp;
  conditional: boolean;
  partial: boolean;
  unopened: string;
}
export const GrantsRequest = message<{ consistency?: v1.Consistency; resource?: v1.ObjectReference; permission: string; expandGroups: boolean; optionalLimit: number }>(
  "GrantsRequest", { consistency: nested(v1.Consistency), resource: object, permission: text, expandGroups: flag, optionalLimit: number });
export const GrantsResponse = message<{ listedAt?: v1.ZedToken; grants: Grant[]; more: boolean }>("GrantsResponse", {
  listedAt: token,
  grants: list(nested(message<Grant>("Grant", {
    effect: number, relationship: nested(v1.Relationship), through: list(object), expiresAt: time, conditional: flag, partial: flag, unopened: text,
  }))),
  more: flag,
});

export interface NewSubject { object?: v1.ObjectReference; optionalRelation: string; optionalCaveat?: v1.ContextualizedCaveat; optionalExpiresAt?: protobuf.Timestamp }
export interface Replacement { resource?: v1.ObjectReference; relation: string; subjects: NewSubject[] }
export interface ChangeRequest {
  updates: v1.RelationshipUpdate[];
  optionalPreconditions: v1.Precondition[];
  optionalTransactionMetadata?: v1.PbStruct;
  replace: Replacement[];
  deleteObjects: v1.ObjectReference[];
  requiredPermissions: v1.CheckBulkPermissionsRequestItem[];
}
const NewSubject = message<NewSubject>("NewSubject", { object, optionalRelation: text, optionalCaveat: nested(v1.ContextualizedCaveat), optionalExpiresAt: time });
export const ChangeRequest = message<ChangeRequest>("ChangeRequest", {
  updates: list(nested(v1.RelationshipUpdate)), optionalPreconditions: list(nested(v1.Precondition)), optionalTransactionMetadata: struct,
  replace: list(nested(message<Replacement>("Replacement", { resource: object, relation: text, subjects: list(nested(NewSubject)) }))),
  deleteObjects: list(object), requiredPermissions: checks,
});

/** The request and the response of Reduce, and the response of every write. */
export const OneToken = message<{ token?: v1.ZedToken }>("OneToken", { token });

export interface WatchChecksRequest { consistency?: v1.Consistency; items: v1.CheckBulkPermissionsRequestItem[]; reserved: boolean; remove: number[] }
export interface CheckChange { index: number; permissionship: v1.CheckPermissionResponse_Permissionship; error?: { code: number; message: string }; missing: string[] }
export interface WatchChecksResponse { checkedAt?: v1.ZedToken; changes: CheckChange[]; secondsOpen: number }
export const WatchChecksRequest = message<WatchChecksRequest>("WatchChecksRequest", { consistency: nested(v1.Consistency), items: checks, reserved: flag, remove: list(number) });
export const WatchChecksResponse = message<WatchChecksResponse>("WatchChecksResponse", {
  checkedAt: token,
  changes: list(nested(message<CheckChange>("CheckChange", {
    index: number, permissionship: number, error: nested(message("Failure", { code: number, message: text })), missing: list(text),
  }))),
  secondsOpen: scalar(ScalarType.DOUBLE),
});

export const Status = message<{ code: number; message: string; details: { typeUrl: string; value: Uint8Array }[] }>("Status", {
  code: number, message: text, details: list(nested(message("Any", { typeUrl: text, value: scalar(ScalarType.BYTES) }))),
});
export const ErrorInfo = message<{ reason: string; domain: string; metadata: { key: string; value: string }[] }>("ErrorInfo", {
  reason: text, domain: text, metadata: list(nested(message("Entry", { key: text, value: text }))),
});
