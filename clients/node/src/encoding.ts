// A call sends all that it was given, or is refused. The official encoder drops what it does not
// know and turns the rest into text, so a token, a precondition or an expiry could be left out.
import { v1 } from "@authzed/authzed-node";
import { type FieldInfo, type IMessageType, type PartialMessage, ScalarType } from "@protobuf-ts/runtime";
import { invalid } from "./errors.js";

const tagOf = (value: unknown) => Object.prototype.toString.call(value).slice("[object ".length, -1);

function describe(value: any): string {
  if (typeof value?.then === "function") return "a promise, so an await may be missing";
  return typeof value === "object" && value !== null ? `of the type ${tagOf(value)}` : value == null ? String(value) : `a ${typeof value}`;
}

export const mistyped = (path: string, wanted: string, value: unknown) => invalid(`${path} must be ${wanted}, but is ${describe(value)}`);

/** Returns the fields that are set, with those that a class gives through getters. */
function entriesOf(record: any, path: string, wanted: string): [string, any][] {
  if (tagOf(record) !== "Object" || typeof record.then === "function") throw mistyped(path, wanted, record);
  const names = new Set(Object.keys(record));
  for (let from = Object.getPrototypeOf(record); from && from !== Object.prototype; from = Object.getPrototypeOf(from)) {
    for (const [name, { get, enumerable }] of Object.entries(Object.getOwnPropertyDescriptors(from))) {
      if ((get || enumerable) && name !== "__proto__") names.add(name);
    }
  }
  return [...names].map((name): [string, any] => [name, record[name]]).filter(([, value]) => value != null);
}

/** Refuses an object that has any field but the known ones. */
export function requireFields(record: unknown, path: string, known: readonly string[]): void {
  for (const [name] of entriesOf(record, path, "an object")) {
    if (known.includes(name)) continue;
    const advice = name === "consistency" ? 'give "token" or "fullyConsistent" in its place, or use the official client' : `its fields are ${known.join(", ")}`;
    throw invalid(`${path} has "${name}", which would be ignored; ${advice}`);
  }
}

export function listOf<T>(list: T[], path: string): T[] {
  if (!Array.isArray(list)) throw mistyped(path, "an array", list);
  return [...list]; // A hole becomes undefined.
}

function scalarOf(type: ScalarType, value: any, path: string): unknown {
  if (type === ScalarType.STRING) {
    if (typeof value === "bigint" || Number.isSafeInteger(value)) return String(value); // Ids often come as numbers.
    if (typeof value !== "string") throw mistyped(path, "a string", value);
    if (/\p{Surrogate}/u.test(value)) throw invalid(`${path} has half of a surrogate pair`);
  } else if (typeof value === "object" || (type === ScalarType.BOOL) !== (typeof value === "boolean")) {
    throw mistyped(path, type === ScalarType.BOOL ? "a boolean" : "a number", value);
  }
  return value;
}

function itemOf(field: FieldInfo | (FieldInfo & { kind: "map" })["V"], value: any, path: string): unknown {
  switch (field.kind) {
    case "message":
      return messageOf(field.T(), value, path);
    case "scalar":
      return scalarOf(field.T, value, path);
    case "map":
      return Object.fromEntries(entriesOf(value, path, "an object").map(([key, item]) => [key, itemOf(field.V, item, `${path}.${key}`)]));
    case "enum": {
      const [name, values] = field.T();
      if (typeof value === "number" && value in values) return value;
      throw invalid(`${path} must be a member of v1.${name.replace(/^.*v1\./, "").replaceAll(".", "_")}, but is ${typeof value === "object" ? describe(value) : `"${String(value)}"`}`);
    }
  }
}

function choiceOf(type: IMessageType<any>, oneof: string, choice: any, path: string): object {
  const entries = entriesOf(choice, path, "an object");
  if (entries.length === 0) return { oneofKind: undefined };
  const field = type.fields.find((field) => field.oneof === oneof && field.localName === choice.oneofKind);
  if (!field || entries.length !== 2 || choice[field.localName] == null) throw invalid(`${path} must have a oneofKind, and only the field that it names`);
  return { oneofKind: field.localName, [field.localName]: itemOf(field, choice[field.localName], `${path}.${field.localName}`) };
}

/** Returns a copy of a message, in which the encoder will find all that the message has. */
function messageOf(type: IMessageType<any>, message: unknown, path: string): object {
  const copy = type.create();
  for (const [name, value] of entriesOf(message, path, `a ${type.typeName}`)) {
    const [field, inner] = [type.fields.find((field) => field.localName === name && !field.oneof), `${path}.${name}`];
    if (type.fields.some((field) => field.oneof === name)) copy[name] = choiceOf(type, name, value, inner);
    else if (!field) throw invalid(`${path} has "${name}", which is no field of ${type.typeName}`);
    else copy[name] = field.repeat ? listOf(value, inner).map((item, i) => itemOf(field, item, `${inner}[${i}]`)) : itemOf(field, value, inner);
  }
  return copy;
}

export function encode<T extends object>(type: IMessageType<T>, message: PartialMessage<T>): Buffer {
  try {
    return Buffer.from(type.toBinary(messageOf(type, message, "request") as T));
  } catch (error) {
    throw refusalOf("the request", error);
  }
}

const refusalOf = (what: string, error: any) => (typeof error?.code === "number" ? error : invalid(`${what} cannot be encoded: ${error?.message}`));

/** Reads a context as JSON.stringify writes it, and refuses what that would lose. */
export function structOf(context: unknown): v1.PbStruct | undefined {
  if (context == null) return undefined;
  try {
    const json = JSON.parse(JSON.stringify(context, function (this: any, name, value) {
      const path = `context${name && `'s "${name}"`}`;
      if (name === "" && this[name] === context) entriesOf(value, path, "an object");
      if (name === "__proto__") throw invalid(`${path} cannot be sent under that name`);
      if (typeof value === "number" && !Number.isFinite(value)) throw invalid(`${path} is ${value}, which JSON does not have`);
      if (value === null && this[name] instanceof Date) throw invalid(`${path} is an invalid date`);
      const isJSON = ["Object", "Array", "String", "Number", "Boolean", "Null", "Undefined"].includes(tagOf(value)) && typeof value?.then !== "function";
      if (!isJSON) throw mistyped(path, "a value of JSON or a date", value);
      return tagOf(value) === "Object" ? { ...value, ...Object.fromEntries(entriesOf(value, path, "an object")) } : value;
    }));
    return v1.PbStruct.fromJson(json);
  } catch (error) {
    throw refusalOf("the context", error);
  }
}
