import { type Decoder, HASH_SIZE, KEY_SIZE } from "./encoding.js";
import { ChainlogError } from "./errors.js";
import { decodeShardName } from "./names.js";

/** A registered node. */
export interface RegisteredNode {
  number: number;
  name: string;
  address: string;
  key: Buffer;
  failureDomain: string;
  isDraining: boolean;
}

/** A witness's name and Ed25519 public key. */
export interface Witness {
  name: string;
  key: Buffer;
}

/** One change of a registry. */
export type Change =
  | { type: "putNode"; node: RegisteredNode }
  | { type: "removeNode"; number: number }
  | { type: "addCa" | "removeCa"; certificate: Buffer }
  | { type: "putWitness"; witness: Witness; url: string }
  | { type: "removeWitness"; name: string }
  | { type: "setNetworks"; networks: { address: Buffer; prefixLength: number }[] }
  | { type: "createShard"; genesis: Buffer; nodes: number[] }
  | { type: "endorseRegistry"; root: Buffer; head: Buffer }
  | { type: "setFeatureLevel"; level: number }
  | { type: "planSplit"; port: string; entry: Buffer }
  | { type: "fenceReplicaSets"; shard: string; observedPosition: bigint }
  | { type: "addReplicaSet"; shard: string; nodes: number[]; start: bigint }
  | { type: "endReplicaSet"; shard: string; index: number; end: bigint }
  | { type: "extendReplicaSet"; shard: string; index: number; start: bigint };

function decodeName(decoder: Decoder): string {
  const name = decoder.readText(1, 256);
  decoder.ensure(/^[!-*,-~]+$/.test(name), "name has a '+' or a character outside '!' to '~'");
  return name;
}

function decodeNodeNumber(decoder: Decoder): number {
  const number = decoder.readUint16();
  decoder.ensure(number !== 0, "node number 0");
  return number;
}

function decodeNodes(decoder: Decoder): number[] {
  const nodes = decoder.readList(() => decoder.readUint16(), 1, 7);
  decoder.ensure(new Set(nodes).size === nodes.length, "repeated node number");
  return nodes;
}

function decodeNetwork(decoder: Decoder) {
  const address = decoder.readBytes();
  const prefixLength = decoder.readUint8();
  decoder.ensure([4, 16].includes(address.length) && prefixLength <= address.length * 8, "invalid network");
  return { address, prefixLength };
}

function decodeNode(decoder: Decoder): RegisteredNode {
  return {
    number: decodeNodeNumber(decoder),
    name: decodeName(decoder),
    address: decoder.readText(1, 256),
    key: decoder.readFixed(KEY_SIZE),
    failureDomain: decoder.readText(1, 256),
    isDraining: decoder.readBool(),
  };
}

/** Decodes a `change`, or its fields if the caller has read its `type`. */
export function decodeChange(decoder: Decoder, type = decoder.readUint8()): Change {
  switch (type) {
    case 1:
      return { type: "putNode", node: decodeNode(decoder) };
    case 2:
      return { type: "removeNode", number: decoder.readUint16() };
    case 3:
    case 4:
      return { type: type === 3 ? "addCa" : "removeCa", certificate: decoder.readBytes() };
    case 5: {
      const witness = { name: decodeName(decoder), key: decoder.readFixed(KEY_SIZE) };
      return { type: "putWitness", witness, url: decoder.readText(1, 256) };
    }
    case 6:
      return { type: "removeWitness", name: decodeName(decoder) };
    case 7:
      return { type: "setNetworks", networks: decoder.readList(() => decodeNetwork(decoder), 0, 1000) };
    case 8:
      return { type: "createShard", genesis: decoder.readBytes(), nodes: decodeNodes(decoder) };
    case 9: {
      const shard = decodeShardName(decoder);
      return { type: "addReplicaSet", shard, nodes: decodeNodes(decoder), start: decoder.readVarint() };
    }
    case 10: {
      const shard = decodeShardName(decoder);
      return { type: "endReplicaSet", shard, index: decoder.readUint32(), end: decoder.readVarint() };
    }
    case 11: {
      const shard = decodeShardName(decoder);
      return { type: "extendReplicaSet", shard, index: decoder.readUint32(), start: decoder.readVarint() };
    }
    case 12:
      return { type: "endorseRegistry", root: decoder.readFixed(HASH_SIZE), head: decoder.readBytes() };
    case 13:
      return { type: "setFeatureLevel", level: decoder.readUint8() };
    case 15:
      return { type: "planSplit", port: decodeShardName(decoder), entry: decoder.readBytes() };
    case 16:
      return { type: "fenceReplicaSets", shard: decodeShardName(decoder), observedPosition: decoder.readVarint() };
    default:
      throw new ChainlogError("malformed_entry", `unknown change type ${type}`);
  }
}
