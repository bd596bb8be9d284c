import * as grpc from "@grpc/grpc-js";
import { ErrorInfo, Status } from "./messages.js";

export function failure(code: grpc.status, details: string, cause?: unknown): Error & { code: grpc.status } {
  return Object.assign(new Error(`${code} ${grpc.status[code]}: ${details}`, { cause }), { code, details });
}

/** The package's own refusal of a call. */
export const invalid = (details: string) => failure(grpc.status.INVALID_ARGUMENT, `${details}; the call was not sent, so nothing was written`);

export const codeOf = (error: unknown) => (error as grpc.ServiceError).code;

/** Returns how long a call that is over its key's quota is told to wait, or NaN after any other error. */
export function retryAfterMs(error: unknown): number {
  const [encoded] = (error as grpc.ServiceError).metadata?.get("grpc-status-details-bin") ?? [];
  const info = encoded && Status.fromBinary(encoded as Buffer).details.find(({ typeUrl }) => typeUrl.endsWith("/google.rpc.ErrorInfo"));
  return info ? Number(ErrorInfo.fromBinary(info.value).metadata.find(({ key }) => key === "retry_after_ms")?.value) : NaN;
}
