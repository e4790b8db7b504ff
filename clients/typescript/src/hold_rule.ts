import { Permission } from "./authority.js";
import type { Decoder } from "./encoding.js";
import { ensure } from "./errors.js";
import type { Grant, State } from "./state.js";

const MAX_GRANT_COUNT = 1 << 16;

/** The fields of the entry that starts the hold rule, and gives the permission `hold` to `grants`. */
export interface HoldRule {
  kind: "hold_rule";
  grants: bigint[];
}

/** Decodes the fields of a `hold_rule` entry. */
export function decodeHoldRule(decoder: Decoder): HoldRule {
  const grants = decoder.readList(() => decoder.readVarint(), 0, MAX_GRANT_COUNT);
  const isAscending = grants.every((grant, index) => (grants[index - 1] ?? 0n) < grant);
  decoder.ensure(isAscending, "the named grants are not above 0 and strictly ascending");
  return { kind: "hold_rule", grants };
}

/** Reports whether any grant may append `type`, which lifts a hold only under the permission `hold`. */
export const isPlainRelease = (type: string): boolean => type === "release" || type === "released";

/** Reports whether the hold rule reserves `type` to the grants with the permission `hold`. */
export const needsHoldPermission = (type: string): boolean =>
  /^(hold$|customs_(hold|release)($|\.)|customs_release@\d+\.\d+$)/.test(type);

/** Reports whether the hold rule is in force in `state`, and `grant` lacks its permission. */
export const isDeniedHolds = (state: State, grant: Grant): boolean =>
  !(grant.permissions & Permission.hold) && Boolean(state.grants.get(0n)?.holdRulePosition);

/** Records in `root`, which is grant 0, that the entry at `position` has started the hold rule. */
export function startHoldRule(root: Grant, position: bigint): void {
  root.holdRulePosition = position;
  root.permissions |= Permission.hold;
}

/** Judges and applies `rule` at `position`. A named grant that is not in the state is ignored. */
export function applyHoldRule(state: State, signer: Grant, rule: HoldRule, position: bigint): void {
  ensure(signer.position === 0n, "permission_denied", "only the root keys start the hold rule");
  ensure(signer.holdRulePosition === 0n, "invalid_target", "the hold rule is already in force");
  const issuers = new Set([0n, ...rule.grants]);
  const namedGrants = rule.grants.flatMap((named) => {
    ensure(named < position, "invalid_target", `named grant ${named} is not before the entry`);
    const grant = state.grants.get(named);
    ensure(!grant || issuers.has(grant.parent), "grant_too_wide", `the issuer of grant ${named} is not named`);
    return grant ?? [];
  });
  startHoldRule(signer, position);
  for (const grant of namedGrants) grant.permissions |= Permission.hold;
}
