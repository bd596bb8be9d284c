import { isIP } from "node:net";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import * as grpc from "@grpc/grpc-js";

/** Half of the calls that a balancer which ends HTTP/2 usually allows on a connection. */
const streamsPerChannel = 50;

/** Streams may last for ever, and calls past a connection's limit wait. So streams have connections of their own. */
export class Channels {
  readonly credentials: grpc.ChannelCredentials;
  /** For the calls that soon end. */
  readonly main: grpc.Channel;
  readonly #open: () => grpc.Channel;
  /** The number of open streams on each of the others. */
  readonly #streams = new Map<grpc.Channel, number>();
  closed = false;

  constructor(options: { endpoint: string; ca?: Buffer; plaintext?: boolean }) {
    const loopback = /^(localhost|127(\.\d+){3}|\[::1\]):/.test(options.endpoint);
    const host = options.endpoint.replace(/:\d+$/, "").replace(/^\[|\]$/g, "");
    // gRPC would send an IP address as the server's name, which TLS forbids. So it sends another, and the address is checked here.
    const byAddress = isIP(host) ? { checkServerIdentity: (_: string, certificate: PeerCertificate) => checkServerIdentity(host, certificate) } : undefined;
    const plaintext = options.plaintext ?? (loopback && !options.ca);
    this.credentials = plaintext ? grpc.credentials.createInsecure() : grpc.credentials.createSsl(options.ca, null, null, byAddress);
    this.#open = () => new grpc.Channel(options.endpoint, this.credentials, {
      ...(byAddress && { "grpc.ssl_target_name_override": "pemba" }),
      "grpc.service_config": JSON.stringify({ loadBalancingConfig: [{ round_robin: {} }], methodConfig: [] }),
      "grpc.initial_reconnect_backoff_ms": 100,
      "grpc.max_reconnect_backoff_ms": 1000,
      "grpc.keepalive_time_ms": 10_000,
      "grpc.max_receive_message_length": -1, // The node bounds its replies.
      "grpc.use_local_subchannel_pool": 1, // Otherwise all channels would share one connection.
      "grpc.enable_http_proxy": plaintext || loopback ? 0 : 1, // Without TLS, a web proxy would see the key.
    });
    this.main = this.#open();
  }

  /** Moves a call that streams to a connection with room for it. */
  readonly place: grpc.CallInvocationTransformer = (call) => {
    const { path, requestStream, responseStream } = call.methodDefinition;
    if (this.closed || (!requestStream && !responseStream)) return call;
    const channel = [...this.#streams].find(([, streams]) => streams < streamsPerChannel)?.[0] ?? this.#open();
    this.#count(channel, 1);
    call.call.once("status", () => this.#count(channel, -1));
    // The official client ends every call that has no deadline after 30 s.
    const deadline = call.callOptions.deadline ?? (path === "/authzed.api.v1.WatchService/Watch" ? Infinity : undefined);
    return { ...call, channel, callOptions: { ...call.callOptions, deadline } };
  };

  #count(channel: grpc.Channel, more: number): void {
    const streams = (this.#streams.get(channel) ?? 0) + more;
    this.#streams.set(channel, streams);
    if (streams > 0 || this.#streams.size === 1) return;
    this.#streams.delete(channel);
    channel.close();
  }

  close(): void {
    this.closed = true;
    for (const channel of [this.main, ...this.#streams.keys()]) channel.close();
  }
}
