import { isUtf8 } from "node:buffer";
import { createHash } from "node:crypto";
import { ensure } from "./errors.js";

/** The size in bytes of a SHA-256 hash. */
export const HASH_SIZE = 32;
/** The size in bytes of an Ed25519 public key. */
export const KEY_SIZE = 32;

/** Decodes the primitive types of docs/reference/format.md. Every violation throws a ChainlogError with `errorCode`. */
export class Decoder {
  offset = 0;

  constructor(
    readonly data: Buffer,
    private readonly errorCode: string,
  ) {}

  get isAtEnd(): boolean {
    return this.offset === this.data.length;
  }

  ensure(condition: boolean, detail: string): void {
    if (!condition) ensure(false, this.errorCode, `${detail} at byte offset ${this.offset}`);
  }

  ensureEnd(): void {
    this.ensure(this.isAtEnd, "trailing bytes");
  }

  readFixed(size: number): Buffer {
    this.ensure(size <= this.data.length - this.offset, "unexpected end of data");
    this.offset += size;
    return this.data.subarray(this.offset - size, this.offset);
  }

  readUint8(): number {
    return this.readFixed(1).readUInt8();
  }

  readUint16(): number {
    return this.readFixed(2).readUInt16BE();
  }

  readUint32(): number {
    return this.readFixed(4).readUInt32BE();
  }

  readInt64(): bigint {
    return this.readFixed(8).readBigInt64BE();
  }

  readBool(): boolean {
    const value = this.readUint8();
    this.ensure(value <= 1, `bool value ${value}`);
    return value === 1;
  }

  readVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = this.readUint8();
      this.ensure(shift < 63n || byte <= 1, "varint of 2^64 or more");
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        this.ensure(byte !== 0 || shift === 0n, "non-minimal varint");
        return value;
      }
    }
  }

  readBytes(minimum = 0, maximum = Infinity): Buffer {
    return this.readFixed(this.readLength(minimum, maximum));
  }

  readText(minimum = 0, maximum = Infinity): string {
    const bytes = this.readBytes(minimum, maximum);
    this.ensure(isUtf8(bytes), "invalid UTF-8");
    return bytes.toString();
  }

  /** `readItem` must consume at least one byte, so that the input's size bounds the work. */
  readList<T>(readItem: () => T, minimum = 0, maximum = Infinity): T[] {
    const items: T[] = [];
    for (let count = this.readLength(minimum, maximum); count > 0; count--) items.push(readItem());
    return items;
  }

  private readLength(minimum: number, maximum: number): number {
    const length = Number(this.readVarint());
    this.ensure(length >= minimum && length <= maximum, `length ${length} is outside ${minimum} to ${maximum}`);
    return length;
  }
}

/** Splits `data` into items of `itemSize` bytes, or throws a ChainlogError with `errorCode`. */
export function splitFixed(data: Buffer, itemSize: number, errorCode: string): Buffer[] {
  const decoder = new Decoder(data, errorCode);
  const items: Buffer[] = [];
  while (!decoder.isAtEnd) items.push(decoder.readFixed(itemSize));
  return items;
}

/** Encodes a `u8`. */
export function encodeUint8(value: number): Buffer {
  const bytes = Buffer.alloc(1);
  bytes.writeUInt8(value);
  return bytes;
}

/** Encodes a `u32`. */
export function encodeUint32(value: number): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeUInt32BE(value);
  return bytes;
}

/** Encodes an `i64`, or a `u64` below 2^63. */
export function encodeInt64(value: bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(value);
  return bytes;
}

/** Encodes a `varint`. */
export function encodeVarint(value: bigint | number): Buffer {
  const bytes: number[] = [];
  let rest = BigInt(value);
  for (; rest >= 0x80n; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Buffer.from([...bytes, Number(rest)]);
}

/** Reports whether `value` is a string that has no UTF-8 encoding. `Buffer.from` would substitute U+FFFD. */
export function hasUnpairedSurrogate(value: Uint8Array | string): boolean {
  return typeof value === "string" && /\p{Surrogate}/u.test(value);
}

/** Returns the bytes of an event key. */
export function encodeEventKey(key: Uint8Array | string): Buffer {
  ensure(!hasUnpairedSurrogate(key), "invalid_argument", "key has an unpaired UTF-16 surrogate");
  return Buffer.from(key);
}

/** Encodes `bytes`, or a string as `text`. */
export function encodeBytes(value: Uint8Array | string): Buffer {
  const bytes = Buffer.from(value);
  return Buffer.concat([encodeVarint(bytes.length), bytes]);
}

/** Encodes a `list` of encoded items. */
export function encodeList(items: readonly Buffer[]): Buffer {
  return Buffer.concat([encodeVarint(items.length), ...items]);
}

/** Decodes standard, padded and canonical base64, and returns undefined for any other text. */
export function decodeBase64(text: string): Buffer | undefined {
  const bytes = Buffer.from(text, "base64");
  return bytes.toString("base64") === text ? bytes : undefined;
}

/** Returns the SHA-256 hash of the concatenation of `parts`. */
export function computeHash(...parts: (Uint8Array | string)[]): Buffer {
  const hash = createHash("sha256");
  for (const part of parts) hash.update(part);
  return hash.digest();
}
