import { decodeEntry } from "./entry.js";
import { ensure } from "./errors.js";
import { isSignedByMajority, parseHead } from "./head.js";
import { Frontier } from "./merkle.js";
import type { Registry } from "./registry.js";
import { createInitialState } from "./state.js";
import type { RegistryLog } from "./trust.js";
import { Verifier } from "./verifier.js";

/** Reports whether `log` of `registry` reaches the size of the head in `note`, with its root. */
export function includesHead(registry: Registry, log: RegistryLog, note: string): boolean {
  const { size, root } = parseHead(note);
  if (root.equals(parseHead(log.head).root)) return true;
  const hashed = new Verifier(createInitialState(registry.id)).hashRecords(log.records.slice(0, Number(size)));
  return new Frontier().appendLeaves(hashed.map(({ chainHash }) => chainHash)).root.equals(root);
}

/** A registry with the verified log that defines it. */
interface RegistryCopy {
  registry: Registry;
  log: RegistryLog;
}

function isSignedByOpenSet({ registry }: RegistryCopy, note: string): boolean {
  const [shard, head] = [registry.getShard(registry.name), parseHead(note)];
  return shard.replicaSets.some((set) => set.end === undefined && isSignedByMajority(head, shard, set));
}

function replayLog({ registry, log }: RegistryCopy) {
  const verifier = new Verifier(createInitialState(registry.id));
  const verdicts = verifier.hashRecords(log.records).map((record) => verifier.applyRecord(record).verdict);
  const accepted = log.records.filter((_record, index) => verdicts[index] === "accepted");
  return { roots: verifier.state.grants.get(0n), entries: accepted.map(({ data }) => decodeEntry(data)) };
}

/** Reports whether the root keys or an open set of `current` signed an endorsement in a later epoch of `other`. */
function isEpochEndorsed(current: RegistryCopy, other: RegistryCopy): boolean {
  const [{ roots }, { entries }] = [replayLog(current), replayLog(other)];
  const epochIndex = entries.findIndex(
    ({ fields }) => fields.kind === "epoch" && fields.number > current.registry.epochNumber,
  );
  return entries.slice(epochIndex + 1).some(({ fields, grant, signatures }) => {
    const change = fields.kind === "configure" ? fields.changes[0] : undefined;
    if (change?.type !== "endorseRegistry") return false;
    if (change.head.length > 0 && isSignedByOpenSet(current, change.head.toString())) return true;
    const rootSignatures = signatures.filter(({ key }) => roots?.keys.some((root) => root.equals(key)));
    return grant === 0n && rootSignatures.length >= (roots?.threshold ?? Infinity);
  });
}

/** Throws unless `other`, which contradicts `current`, replaces it. */
export function checkReplacement(current: RegistryCopy, other: RegistryCopy): void {
  const [{ name, epochNumber: currentNumber }, { epochNumber }] = [current.registry, other.registry];
  ensure(epochNumber >= currentNumber, "unavailable", `a source serves an abandoned history of ${name}`);
  ensure(epochNumber > currentNumber, "fork_detected", `two sources serve different records of ${name}`);
  ensure(
    isSignedByOpenSet(current, other.log.head) || isEpochEndorsed(current, other),
    "fork_detected",
    `epoch ${epochNumber} of ${name} is signed by no majority of this copy's replicas; ` +
      `if that recovery is genuine, have this copy's root keys sign 'chainlog shard endorse ${name}'`,
  );
}
