import { writeFile } from "node:fs/promises";
import { z } from "zod";
import type { Response } from "./api.js";
import type { Country } from "./country.js";
import { encodeList, HASH_SIZE, KEY_SIZE, splitFixed } from "./encoding.js";
import { decodeEntry } from "./entry.js";
import { getErasureClaims } from "./erasure.js";
import { ensure } from "./errors.js";
import { encodeReplicaHead, type Head, verifyHead, type WitnessPolicy } from "./head.js";
import { computeLeafProof } from "./merkle.js";
import { type ProvedRecord, provedRecordSchema, verifyRecord } from "./proof.js";
import { type DecodedRecord, hashRecord, hasValidSignatures, type LogRecord } from "./record.js";
import { fileSchema, parseJson } from "./schemas.js";
import { SIGNATURE_SIZE } from "./signature.js";
import { type RegistryLog, type Trust, verifyFileHead } from "./trust.js";

const FORMAT = "chainlog-receipt";
const receiptSchema = fileSchema.extend({ format: z.literal(FORMAT), head: z.string(), record: provedRecordSchema });

const encodeRecord = ({ position, timestamp, data }: LogRecord) => ({
  position: Number(position),
  timestamp: Number(timestamp),
  data: data.toString("base64"),
});

/** The proof that a majority of a shard's replicas saved an entry at its position. */
export class Receipt {
  // These are hidden from console.log, because the record has the events' content.
  readonly #registry: RegistryLog;
  readonly #record: ProvedRecord;
  readonly #featureLevel: number;

  /** `head` is the signed note that includes the entry, and `featureLevel` is that of `registry`. */
  constructor(
    readonly shard: string,
    readonly head: string,
    registry: RegistryLog,
    record: ProvedRecord,
    featureLevel: number,
  ) {
    this.#featureLevel = featureLevel;
    this.#registry = registry;
    this.#record = record;
  }

  /** Returns the text of a file that `verifyReceipt` and `chainlog verify` check offline. It has the events' content. */
  encodeFile(): string {
    const registry = { records: this.#registry.records.map(encodeRecord), head: this.#registry.head };
    const record = {
      ...encodeRecord(this.#record),
      previous_chain_hash: this.#record.previous_chain_hash.toString("hex"),
      inclusion_path: this.#record.inclusion_path.map((hash) => hash.toString("hex")),
    };
    return `${JSON.stringify({ format: FORMAT, version: this.#featureLevel, shard: this.shard, registry, head: this.head, record })}\n`;
  }

  /** Writes `encodeFile` to a new file that only its owner can read. It fails if `path` exists. */
  async saveFile(path: string): Promise<void> {
    await writeFile(path, this.encodeFile(), { mode: 0o600, flag: "wx", flush: true });
  }
}

/** Returns the encoded entry `data` with other signatures, given as concatenated keys and signatures. */
function replaceSignatures(data: Buffer, signatures: Buffer): Buffer {
  const { encodedHeader, encodedFields } = decodeEntry(data);
  return Buffer.concat([
    encodedHeader,
    encodedFields,
    encodeList(splitFixed(signatures, KEY_SIZE + SIGNATURE_SIZE, "invalid_proof")),
  ]);
}

/** Checks a response that gives the encoded entry `sentData` a position. It throws `invalid_proof` or `invalid_head`. */
export async function verifySavedResponse(
  country: Country,
  shardName: string,
  sentData: Buffer,
  { results: [result], proof }: Response<"AppendService/Append">,
  signal: AbortSignal,
): Promise<{ position: bigint; chainHash: Buffer; receipt: Receipt }> {
  const { position, timestamp, previousChainHash, signatures } = result;
  ensure(proof && previousChainHash.length === HASH_SIZE, "invalid_proof", "the receipt has no proof", position);
  const shard = (await country.getRegistry(shardName, signal, proof.registryPosition)).getShard(shardName);
  const record = {
    position,
    timestamp,
    data: signatures.length > 0 ? replaceSignatures(sentData, signatures) : sentData,
  };
  const { chainHash, entry } = hashRecord(shard.id, previousChainHash, record);
  // The result of a failed condition, which proves the fallback, has no chain hash.
  const isSameHash = result.outcome !== "OUTCOME_SAVED" || chainHash.equals(result.chainHash);
  ensure(entry && isSameHash, "invalid_proof", "the chain hash is not this entry's", position);
  const subtreeRoots = splitFixed(proof.subtreeHashes, HASH_SIZE, "invalid_proof");
  const leafProof = computeLeafProof(chainHash, position - 1n, proof.headSize, subtreeRoots);
  ensure(leafProof, "invalid_proof", `the proof does not fit a head of size ${proof.headSize}`, position);
  const { note } = verifyHead(
    encodeReplicaHead(shard, { size: proof.headSize, root: leafProof.root }, proof.headSignatures),
    shard,
  );
  const proved = { ...record, previous_chain_hash: previousChainHash, inclusion_path: leafProof.path };
  const receipt = new Receipt(shardName, note, country.registryLog, proved, country.featureLevel);
  return { position, chainHash, receipt };
}

/** What a receipt file shows. The signer's authority rests on the majority that signed the head. */
export interface VerifiedReceipt {
  shard: string;
  head: Head;
  record: DecodedRecord;
}

/** Verifies the text of a receipt file, with no network. */
export function verifyReceipt(text: string, trust: Trust, policy: WitnessPolicy = {}): VerifiedReceipt {
  const file = parseJson(text, receiptSchema, "invalid_proof");
  const { shard, head } = verifyFileHead(trust, file, policy);
  const record = verifyRecord(shard, head, file.record);
  ensure(hasValidSignatures(record.entry, record.digest), "invalid_proof", "a signature is invalid", record.position);
  ensure(getErasureClaims(record).length === 0, "invalid_proof", "the entry has a stub", record.position);
  return { shard: shard.name, head, record };
}
