import { createPublicKey, X509Certificate } from "node:crypto";
import type { SigningKey } from "./keys.js";

const Tag = { integer: 2, bitString: 3, oid: 6, utf8: 12, utcTime: 23, generalizedTime: 24, sequence: 48, set: 49 };

/** Encodes a DER value of less than 256 bytes. */
function encodeDer(tag: number, ...parts: Buffer[]): Buffer {
  const content = Buffer.concat(parts);
  const length = content.length < 0x80 ? [content.length] : [0x81, content.length];
  return Buffer.concat([Buffer.from([tag, ...length]), content]);
}

/** Returns a self-signed X.509 certificate of `key` as PEM. Node.js can parse certificates but not create them. */
export function createCertificate(key: SigningKey): string {
  const algorithm = encodeDer(Tag.sequence, encodeDer(Tag.oid, Buffer.from("2b6570", "hex"))); // Ed25519
  const commonName = [encodeDer(Tag.oid, Buffer.from("550403", "hex")), encodeDer(Tag.utf8, Buffer.from("client"))];
  const name = encodeDer(Tag.sequence, encodeDer(Tag.set, encodeDer(Tag.sequence, ...commonName)));
  const validity = encodeDer(
    Tag.sequence,
    encodeDer(Tag.utcTime, Buffer.from("700101000000Z")),
    encodeDer(Tag.generalizedTime, Buffer.from("99991231235959Z")), // RFC 5280's value for no expiry.
  );
  const serialNumber = encodeDer(Tag.integer, Buffer.from([1]));
  const publicKey = createPublicKey(key.privateKey).export({ type: "spki", format: "der" });
  const body = encodeDer(Tag.sequence, serialNumber, algorithm, name, validity, name, publicKey);
  const signature = encodeDer(Tag.bitString, Buffer.from([0]), key.signMessage(body));
  return new X509Certificate(encodeDer(Tag.sequence, body, algorithm, signature)).toString();
}
