import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { Agent, type AgentOptions, request as createRequest } from "node:https";
import type { Socket } from "node:net";
import type { z } from "zod";
import { errorSchema, type Method, type Request, type Response, responseSchemas } from "./api.js";
import { createCertificate } from "./certificate.js";
import type { RegisteredNode } from "./changes.js";
import { MIN_TRANSFER_BYTES_PER_MS, type TransferDeadline } from "./deadline.js";
import { ChainlogError, ensure } from "./errors.js";
import { exportPublicKey, type SigningKey } from "./keys.js";
import { MAX_FEATURE_LEVEL, parseJson } from "./schemas.js";

/** A node that sends nothing for this long is abandoned, so that the deadline leaves time for another. */
const IDLE_TIMEOUT_MS = 3000;
/** A body arrives in whole TLS records of up to 16 KiB, so the slowest link looks idle for the duration of one. */
const BODY_IDLE_TIMEOUT_MS = IDLE_TIMEOUT_MS + (16 << 10) / MIN_TRANSFER_BYTES_PER_MS;
/** A message of 16 MiB in base64, with its JSON framing. */
const MAX_RESPONSE_SIZE = 24 << 20;
const REQUEST_HEADERS = { "Content-Type": "application/json", "Chainlog-Feature-Level": String(MAX_FEATURE_LEVEL) };

/** A failure before any byte of the request was sent. */
export class ConnectionError extends ChainlogError {}

/** A registry may list bytes that are not a certificate. They are not parsed here, and TLS ignores them. */
const encodePem = (der: Buffer) =>
  `-----BEGIN CERTIFICATE-----\n${der.toString("base64")}\n-----END CERTIFICATE-----\n`;

export type ChunkListener = TransferDeadline["recordChunk"];

async function readBody(response: IncomingMessage, onChunk: ChunkListener): Promise<string> {
  const chunks: Buffer[] = [];
  let size = 0;
  let previousTime = performance.now();
  for await (const chunk of response as AsyncIterable<Buffer>) {
    size += chunk.length;
    ensure(size <= MAX_RESPONSE_SIZE, "unavailable", `the response exceeds ${MAX_RESPONSE_SIZE} bytes`);
    chunks.push(chunk);
    const time = performance.now();
    onChunk(chunk.length, time - previousTime);
    previousTime = time;
  }
  return Buffer.concat(chunks).toString();
}

/** Calls the HTTP/JSON API at one address, over pooled TLS 1.3 connections. */
export class Endpoint {
  /** When the next chunk of a page is overdue, by `performance.now`: after twice the duration of the latest one. */
  nextChunkDeadline = -Infinity;
  private readonly agent: Agent;

  private constructor(
    readonly address: string,
    options: AgentOptions,
  ) {
    // A resumed session would skip checkServerIdentity.
    this.agent = new Agent({ ...options, minVersion: "TLSv1.3", keepAlive: true, maxCachedSessions: 0 });
  }

  /** Returns an endpoint that authenticates neither side. Use it only for the registry, which verifies by itself. */
  static createAnonymous(address: string): Endpoint {
    return new Endpoint(address, { rejectUnauthorized: false });
  }

  /** Returns an endpoint that requires a certificate of the node's registered key from one of `caCertificates`. */
  static createAuthenticated(node: RegisteredNode, caCertificates: Buffer[], clientKey: SigningKey): Endpoint {
    return new Endpoint(node.address, {
      rejectUnauthorized: true,
      ca: caCertificates.map(encodePem),
      key: clientKey.exportPem(),
      cert: createCertificate(clientKey),
      checkServerIdentity: (_host, certificate) => {
        const { publicKey } = new X509Certificate(certificate.raw);
        const isExpected = publicKey.asymmetricKeyType === "ed25519" && exportPublicKey(publicKey).equals(node.key);
        return isExpected ? undefined : new Error(`the certificate does not have the key of node ${node.name}`);
      },
    });
  }

  /** Throws the node's error, a ConnectionError, or `unavailable` if the request may have arrived. */
  async callMethod<M extends Method>(
    method: M,
    request: Request,
    signal: AbortSignal,
    onChunk?: ChunkListener,
  ): Promise<Response<M>> {
    const body = JSON.stringify(request, (_key, value: unknown) => (typeof value === "bigint" ? `${value}` : value));
    const { status, text } = await this.postJson(`/chainlog.v1.${method}`, body, signal, onChunk);
    if (status === 200) return parseJson(text, responseSchemas[method] as z.ZodType, "unavailable") as Response<M>;
    // A Connect error is JSON, and the answer for an unknown service is not.
    if (status === 404 && !text.startsWith("{")) {
      throw new ChainlogError("unsupported_version", `${this.address} does not serve ${method}; upgrade it`);
    }
    const { message } = parseJson(text, errorSchema, "unavailable");
    const [, code = "unavailable", detail = message] = /^([a-z_]+): (.*)$/s.exec(message) ?? [];
    throw new ChainlogError(code, detail);
  }

  close(): void {
    this.agent.destroy();
  }

  private async postJson(path: string, body: string, signal: AbortSignal, onChunk?: ChunkListener) {
    let FailureType = ConnectionError;
    try {
      // An upload looks idle once the kernel has buffered it, so the idle timeout grows by its duration.
      let timeout = IDLE_TIMEOUT_MS + Math.floor(body.length / MIN_TRANSFER_BYTES_PER_MS);
      const options = { method: "POST", headers: REQUEST_HEADERS, timeout };
      const request = createRequest(`https://${this.address}${path}`, { ...options, agent: this.agent, signal });
      request.on("timeout", () => request.destroy(new Error(`no response for ${timeout} ms`)));
      const response = await new Promise<IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject);
        request.on("socket", (socket: Socket) => {
          // The body is withheld until the node is authenticated.
          (request.reusedSocket ? Promise.resolve() : once(socket, "secureConnect")).then(() => {
            FailureType = ChainlogError;
            request.end(body);
          }, reject);
        });
      });
      if (onChunk && !response.complete) request.setTimeout((timeout = Math.max(timeout, BODY_IDLE_TIMEOUT_MS)));
      const text = await readBody(response, (size, durationMs) => {
        if (onChunk) this.nextChunkDeadline = performance.now() + 2 * durationMs;
        onChunk?.(size, durationMs);
      });
      return { status: response.statusCode, text };
    } catch (error) {
      throw new FailureType("unavailable", `${this.address}: ${String(error)}`);
    }
  }
}
