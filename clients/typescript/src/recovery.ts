import { ensure } from "./errors.js";
import { listSignerSets, parseHead } from "./head.js";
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

/** Throws unless `other`, which is verified up to the head in `note` and contradicts `current`, replaces it. */
export function checkReplacement(current: Registry, other: Registry, note: string): void {
  const { name } = current;
  ensure(other.epochNumber >= current.epochNumber, "unavailable", `a source serves an abandoned history of ${name}`);
  ensure(other.epochNumber > current.epochNumber, "fork_detected", `two sources serve different records of ${name}`);
  const isCurrentKey = (key: Buffer) => current.currentNodes.some((node) => node.key.equals(key));
  const signerSets = listSignerSets(parseHead(note), other.getShard(name), isCurrentKey);
  ensure(signerSets.length > 0, "fork_detected", `epoch ${other.epochNumber} of ${name} is signed by unlisted nodes`);
}
