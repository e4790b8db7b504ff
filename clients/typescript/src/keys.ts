import { createPrivateKey, createPublicKey, generateKeyPairSync, type KeyObject, sign } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { KEY_SIZE } from "./encoding.js";
import { ensure } from "./errors.js";

/** Returns the 32 bytes of an Ed25519 public key. */
export function exportPublicKey(key: KeyObject): Buffer {
  return key.export({ type: "spki", format: "der" }).subarray(-KEY_SIZE);
}

/** An Ed25519 private key, which signs entries and authenticates TLS connections. */
export class SigningKey {
  readonly publicKey: Buffer;

  constructor(readonly privateKey: KeyObject) {
    const type = privateKey.asymmetricKeyType;
    ensure(type === "ed25519", "invalid_key", `the key type is ${type ?? "symmetric"}, expected ed25519`);
    this.publicKey = exportPublicKey(createPublicKey(privateKey));
  }

  static generate(): SigningKey {
    return new SigningKey(generateKeyPairSync("ed25519").privateKey);
  }

  /** Reads a PKCS #8 PEM file, as `chainlog key generate` writes it. */
  static async load(path: string): Promise<SigningKey> {
    return new SigningKey(createPrivateKey(await readFile(path)));
  }

  /** Writes a new file that only its owner can read. It fails if `path` exists. */
  async save(path: string): Promise<void> {
    await writeFile(path, this.exportPem(), { mode: 0o600, flag: "wx", flush: true });
  }

  exportPem(): string {
    return this.privateKey.export({ type: "pkcs8", format: "pem" }).toString();
  }

  signMessage(message: Buffer): Buffer {
    return sign(null, message, this.privateKey);
  }
}
