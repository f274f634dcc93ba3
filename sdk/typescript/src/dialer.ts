import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import { InvalidArgumentError } from "./errors.js";
import type { ClientOptions } from "./types.js";
import { createFailure, pb, wrapBytes } from "./wire.js";

const channelOptions: grpc.ChannelOptions = {
  // Each channel has its own TCP connection, and no reconnection backoff from an earlier channel.
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.max_receive_message_length": 64 << 20,
  "grpc-node.flow_control_window": 16 << 20,
  "grpc-node.max_session_memory": 128,
};

const accessCodes: Partial<Record<grpc.status, pb.ErrorCode>> = {
  [grpc.status.UNAUTHENTICATED]: pb.ErrorCode.ERROR_CODE_UNAUTHENTICATED,
  [grpc.status.PERMISSION_DENIED]: pb.ErrorCode.ERROR_CODE_PERMISSION_DENIED,
};

function convertStatus(address: string, status: grpc.StatusObject): pb.Error {
  return createFailure(`${address}: ${status.details || "the node closed the stream"}`, accessCodes[status.code]);
}

/** One call of Sessions.Stream on its own connection. */
export interface BatchStream {
  /** Calls `onWritten` once the connection has accepted the batch. */
  write(batch: Uint8Array, onWritten: () => void): void;
  close(): void;
}

/** Makes the gRPC calls with the client's credentials. */
export class Dialer {
  readonly #tls: ClientOptions["tls"];
  readonly #metadata = new grpc.Metadata();

  constructor({ tls, token }: ClientOptions) {
    this.#tls = tls;
    // The error of grpc-js would contain the token.
    if (token && !/^[ -~]*$/.test(token.trim())) {
      throw new InvalidArgumentError("token contains a character other than printable ASCII");
    }
    if (token) this.#metadata.set("authorization", `Bearer ${token.trim()}`);
  }

  openStream(
    address: string,
    onBatch: (batch: pb.ResponseBatch) => void,
    onFailure: (failure: pb.Error) => void,
  ): BatchStream {
    const channel = this.#openChannel(address);
    const decode = (bytes: Buffer) => pb.ResponseBatch.decode(bytes);
    const stream = channel.makeBidiStreamRequest("/qcommit.v1.Sessions/Stream", wrapBytes, decode, this.#metadata);
    const handleStatus = (status: grpc.StatusObject) => onFailure(convertStatus(address, status));
    stream.on("data", onBatch).on("error", handleStatus).on("status", handleStatus);
    return {
      write: (batch, onWritten) => stream.write(batch, onWritten),
      close() {
        stream.cancel();
        channel.close();
      },
    };
  }

  /** Asks all `addresses`, and returns the first partition map, or else every failure. */
  async getRoutes(addresses: readonly string[], timeoutMs: number): Promise<pb.Routes | pb.Error[]> {
    const decode = (bytes: Buffer) => pb.Routes.decode(bytes);
    const options = { deadline: Date.now() + timeoutMs };
    const cleanups: (() => void)[] = [];
    const failures: pb.Error[] = [];
    const result = await new Promise<pb.Routes | pb.Error[]>((resolve) => {
      for (const address of addresses) {
        const channel = this.#openChannel(address);
        const handleResult = (error: grpc.ServiceError | null, routes?: pb.Routes) => {
          if (routes) resolve(routes);
          else if (error && failures.push(convertStatus(address, error)) === addresses.length) resolve(failures);
        };
        const method = "/qcommit.v1.Sessions/GetRoutes";
        const call = channel.makeUnaryRequest(
          method,
          wrapBytes,
          decode,
          new Uint8Array(),
          this.#metadata,
          options,
          handleResult,
        );
        cleanups.push(() => {
          call.cancel();
          channel.close();
        });
      }
    });
    for (const cleanup of cleanups) cleanup();
    return result;
  }

  #openChannel(address: string): grpc.Client {
    if (!this.#tls) return new grpc.Client(`dns:${address}`, grpc.credentials.createInsecure(), channelOptions);
    const host = address.slice(0, address.lastIndexOf(":")).replace(/^\[|\]$/g, "");
    const ca = this.#tls.ca === undefined ? null : Buffer.from(this.#tls.ca);
    const credentials = grpc.credentials.createSsl(ca, null, null, {
      checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
    });
    // Node.js deprecates an IP address as the SNI name. The certificate is still verified against host.
    const override = isIP(host) ? { "grpc.ssl_target_name_override": "node.qcommit.internal" } : {};
    return new grpc.Client(`dns:${address}`, credentials, { ...channelOptions, ...override });
  }
}
