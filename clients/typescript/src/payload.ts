// The checks of epcis.CheckEvents in Go. testdata/payload_vectors.json keeps the two equal.
import { isPlainRelease, needsHoldPermission } from "./hold_rule.js";
import { BIC_URN_PREFIX, isContainerNumber, normalizeKey } from "./identifier.js";

type Members = Partial<Record<string, unknown>>;

const ACTIONS = ["ADD", "OBSERVE", "DELETE"];
const FINAL_TYPES = "delivered decommissioning destroying departing shipping consigning departed gate_out".split(" ");
const HOLDER_ROLES = new Map([
  ["accepting", "destination"],
  ["consigning", "destination"],
  ["receiving", "destination"],
  ["shipping", "source"],
]);
const TERM_PREFIX_PATTERN =
  /^(?:urn:epcglobal:cbv:(?:bizstep|disp|sdt):|(?:https:\/\/ref\.gs1\.org\/cbv\/|cbv:)(?:BizStep|Disp|SDT)-)/;
/** The qualifiers of each GS1 key, most specific first. Each has its application identifier, and then any short name. */
const QUALIFIER_NAMES = new Map([
  ["01", [["21", "ser"], ["235"], ["10", "lot"]]],
  ["414", [["254", "glnx"]]],
  [
    "8006",
    [
      ["21", "ser"],
      ["10", "lot"],
    ],
  ],
  ["8010", [["8011", "cpsn"]]],
]);
/** Matches a Digital Link with a product variant or a service relation instance, which no canonical key has. */
const UNSUPPORTED_QUALIFIER_PATTERN = new RegExp(
  `^[^?#]*/(?:(?:01|gtin|8006|itip)/${formatQualifierPattern("22|cpv")}|(?:8017|8018|gsrnp?)/${formatQualifierPattern("8019|srin")})`,
);
const PREFIXED_TYPE_PATTERN = /^(?:epcis:|https:\/\/ref\.gs1\.org\/epcis\/)(?:Aggregation|Association)Event$/;
const CHILD_LIST_PATTERN = /^(?:child_?(?:epc|quantit)|(?:input|output)?quantityList$)/i;
/** Applies only without any known children, since a DELETE then empties its parent. */
const SOLE_CHILD_LIST_PATTERN =
  /^(?:children$|(?:epcis:|https:\/\/ref\.gs1\.org\/epcis\/)(?:child|epcList$|quantityList$))/i;
/** Excludes the Unix epoch in any time zone, and all earlier default times. */
const MIN_DECLARATION_YEAR = 1971;
const TIME_PATTERN =
  /^ *(\d{4})-?(\d\d)-?(\d\d)[T ]([01]\d|2[0-3]):?[0-5]\d(?::?(?:[0-5]\d|60)(?:[.,]\d+)?)? ?(?:Z|UTC|[+-](?:[01]\d|2[0-4])(?::?(?:[0-5]\d|60))?) *$/i;
/** Matches the date of a time whose hour has one digit. The rules read such a time only if it is otherwise in RFC 3339. */
const SHORT_HOUR_PATTERN = /^\d{4}-\d\d-\d\dT(?=\d:\d\d:[0-5]\d(?:[.,]\d+)?(?:Z|[+-]\d\d:\d\d)$)/i;

/**
 * Returns why the custody rules would misread the key, a hold's type, or a member that decides a holder, a container or the end of a
 * shipment. It returns undefined for any other event.
 */
export function findEventProblem(
  type: string,
  key: string | Uint8Array,
  payload: string | Uint8Array,
): string | undefined {
  const text = Buffer.from(payload).toString();
  return (
    findKeyProblem(Buffer.from(key).toString()) ??
    findTypeAndKeyProblem(type, Buffer.from(key).toString()) ??
    findByteOrderMarkProblem(text) ??
    findPayloadProblem(type, parseMembers(text))
  );
}

/** What the limit of a type leaves after `customs_release.`. */
const MAX_HOLD_NAME_BYTES = 112;

/** Matches the types of holds and releases, and their misspellings. */
const HOLD_LIKE_PATTERN = /^ *(?:customs?[-_.: ]?(?:hold|release)[ds]?(?:[^a-z]|$)|hold *(?:[.:]|$))/i;

/** A release may have a key in lower case, under which an earlier version took its hold. */
function findTypeAndKeyProblem(type: string, key: string): string | undefined {
  const nameBytes = type.startsWith("customs_hold.") ? Buffer.byteLength(type) - "customs_hold.".length : 0;
  if (nameBytes > MAX_HOLD_NAME_BYTES) {
    return `the hold's name has ${nameBytes} bytes, so its release would exceed the limit of a type; expected at most ${MAX_HOLD_NAME_BYTES}`;
  }
  if (!needsHoldPermission(type) && HOLD_LIKE_PATTERN.test(type)) {
    return `type ${JSON.stringify(type)} places and releases no hold; expected customs_hold or customs_release, alone or followed by .NAME`;
  }
  return isPlainRelease(type) || (type.startsWith("customs_release") && needsHoldPermission(type))
    ? undefined
    : findContainerCaseProblem(key);
}

function findContainerCaseProblem(identifier: string): string | undefined {
  const number = identifier.startsWith(BIC_URN_PREFIX) ? identifier.slice(BIC_URN_PREFIX.length) : identifier;
  const upper = number.replace(/[a-z]/g, (letter) => letter.toUpperCase());
  if (upper === number || !isContainerNumber(upper)) return undefined;
  return `the container number ${JSON.stringify(number)} has letters in lower case; expected ${upper}`;
}

function parseMembers(text: string): Members {
  try {
    return getMembers(JSON.parse(text));
  } catch {
    // The rules read only JSON.
    return {};
  }
}

function findByteOrderMarkProblem(text: string): string | undefined {
  const event = text.startsWith("\uFEFF") ? parseMembers(text.slice(1)) : {};
  if (!["holder", "bizStep", "parentID", "errorDeclaration"].some((name) => isPresent(event[name]))) return undefined;
  return "the payload starts with a byte order mark, so it is not JSON; expected none";
}

function getMembers(value: unknown): Members {
  return isObject(value) ? value : {};
}

function isObject(value: unknown): value is Members {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

function isPresent(value: unknown): boolean {
  return value !== undefined && value !== null;
}

function hasElements(value: unknown): boolean {
  return Array.isArray(value) && value.length > 0;
}

function getString(value: unknown): string {
  return typeof value === "string" ? value : "";
}

function describeMember(name: string, value: unknown, expected: string): string {
  return `${name} is ${isPresent(value) ? JSON.stringify(value).slice(0, 80) : "missing"}; expected ${expected}`;
}

/** Reports a member whose name differs only in case from one of names. */
function findSpellingProblem(members: Members, ...names: string[]): string | undefined {
  for (const [actual, value] of Object.entries(members)) {
    const name = names.find((candidate) => candidate !== actual && candidate.toLowerCase() === actual.toLowerCase());
    if (name !== undefined && isPresent(value)) return `member "${actual}" must be spelled "${name}"`;
  }
  return undefined;
}

/** Matches the value of a GS1 key, and then one of names as a qualifier in the path or the query. */
function formatQualifierPattern(names: string): string {
  return String.raw`\d+(?:/[^/?#]+/[^/?#]+)*(?:/(?:${names})/[^/?#]|/?\?(?:[^#]*[&;])?(?:${names})=[^&;#])`;
}

function hasMisplacedQualifier(link: string, names: string): boolean {
  const beforeKey = String.raw`/(?:${names})/[^/?#]+(?:/(?:\d+|cpv|lot|ser)/[^/?#]+)*/(?:01|gtin|8006|itip|414|gln|8010|cpid)/\d{4}`;
  const inQuery = String.raw`\?(?:[^#]*[&;])?(?:${names})=[^&;#]`;
  return new RegExp(`^[^?#]*(?:${beforeKey}|${inQuery})`).test(link);
}

/** Describes a Digital Link that would name another object once it is normalized. */
export function findKeyProblem(key: string): string | undefined {
  if (!/^https?:/i.test(key)) return undefined;
  const canonical = normalizeKey(Buffer.from(key)).toString();
  if (canonical === key) return undefined;
  const [primary = "", , keptQualifier] = canonical.split("/").slice(3);
  const decidingNames = QUALIFIER_NAMES.get(primary)?.find(
    (names) => names[0] === keptQualifier || hasMisplacedQualifier(key, names.join("|")),
  );
  if (decidingNames !== undefined && decidingNames[0] !== keptQualifier) {
    return `the Digital Link ${JSON.stringify(key)} has a qualifier before its key or in its query; expected it after the key, as in /01/GTIN/21/SERIAL`;
  }
  if (keptQualifier !== undefined || !UNSUPPORTED_QUALIFIER_PATTERN.test(key)) return undefined;
  return `the Digital Link ${JSON.stringify(key)} has only the qualifier 22 or 8019, which a key cannot have; expected none, a lot or a serial number, or a key that is no Digital Link`;
}

function findIdentifierProblem(name: string, value: unknown): string | undefined {
  const identifier = getString(value);
  if (identifier === "") return describeMember(name, value, "an identifier");
  return findKeyProblem(identifier) ?? findContainerCaseProblem(identifier);
}

function findListProblem(
  event: Members,
  name: string,
  findProblem: (element: unknown) => string | undefined,
): string | undefined {
  const list = event[name] ?? [];
  return Array.isArray(list) ? list.map(findProblem).find(isPresent) : describeMember(name, list, "an array");
}

function matchTime(text: string): string[] {
  return TIME_PATTERN.exec(text.replace(SHORT_HOUR_PATTERN, "$&0")) ?? [];
}

function isEventTime(text: string): boolean {
  const [, year, month, day] = matchTime(text);
  // Date takes any day up to 31 for a later month's.
  return year !== undefined && new Date(`${year}-${month ?? ""}-${day ?? ""}`).getUTCDate() === Number(day);
}

function findClassProblem(element: unknown, action: unknown): string | undefined {
  const { quantity, uom, epcClass } = getMembers(element);
  const isAmount = typeof quantity === "number" ? quantity >= 0 : /^\d+(?:\.\d+)?$/.test(getString(quantity));
  if (isPresent(quantity) && !isAmount)
    return describeMember("a quantity in childQuantityList", quantity, "a number from 0");
  // The rules read it as an unknown amount.
  if (isAmount && Number(quantity) === 0 && action !== "DELETE")
    return describeMember("a quantity in childQuantityList", quantity, "a number above 0, or none if it is unknown");
  if (isPresent(uom) && typeof uom !== "string") return describeMember("a uom in childQuantityList", uom, "a string");
  return (
    findSpellingProblem(getMembers(element), "quantity", "uom") ??
    findIdentifierProblem("an epcClass in childQuantityList", epcClass)
  );
}

function findPackingProblem(event: Members): string | undefined {
  const { action, parentID } = event;
  if (!ACTIONS.includes(getString(action))) return describeMember("action", action, `one of ${ACTIONS.join(", ")}`);
  const hasChildren = hasElements(event.childEPCs) || hasElements(event.childQuantityList);
  for (const [name, list] of Object.entries(event)) {
    const isKnown = name === "childEPCs" || name === "childQuantityList";
    const isChildList = CHILD_LIST_PATTERN.test(name) || (!hasChildren && SOLE_CHILD_LIST_PATTERN.test(name));
    if (!isKnown && hasElements(list) && isChildList)
      return `member ${JSON.stringify(name).slice(0, 80)} is unknown; expected childEPCs or childQuantityList`;
  }
  return (
    findIdentifierProblem("parentID", parentID) ??
    findListProblem(event, "childEPCs", (element) => findIdentifierProblem("an element of childEPCs", element)) ??
    findListProblem(event, "childQuantityList", (element) => findClassProblem(element, action)) ??
    findUnitsProblem(event)
  );
}

/** The rules read at most one unit of each class. */
function findUnitsProblem({ action, childQuantityList }: Members): string | undefined {
  const units = new Map<string, string | undefined>();
  for (const element of Array.isArray(childQuantityList) ? childQuantityList : []) {
    const { quantity, uom, epcClass } = getMembers(element);
    // A packing without a quantity makes every amount unknown.
    if (!isPresent(quantity) && action !== "DELETE") continue;
    const key = normalizeKey(getString(epcClass)).toString();
    const unit = isPresent(quantity) ? getString(uom) : undefined;
    if (units.has(key) && units.get(key) !== unit)
      return `childQuantityList has the class ${JSON.stringify(key)} in several units; expected one event for each uom`;
    units.set(key, unit);
  }
  return undefined;
}

/** Returns the member `name`, or else one that differs from it only in case, with its spelling problem. */
function findInAnyCase(members: Members, name: string): { value?: unknown; problem?: string | undefined } {
  if (isPresent(members[name])) return { value: members[name] };
  const found = Object.entries(members).find(
    ([actual, value]) => actual.toLowerCase() === name.toLowerCase() && isPresent(value),
  );
  return { value: found?.[1], problem: findSpellingProblem(members, name) };
}

function normalizeTermInAnyCase(value: unknown): string {
  return getString(value).replace(new RegExp(TERM_PREFIX_PATTERN, "i"), "").toLowerCase();
}

function findTermCaseProblem(name: string, value: unknown): string | undefined {
  const expected = normalizeTermInAnyCase(value);
  const isExact = getString(value).replace(TERM_PREFIX_PATTERN, "") === expected;
  return isExact ? undefined : describeMember(name, value, `"${expected}"`);
}

/** Describes a payload that would be a packing, but for the case of a name or of its type. */
function findPackingCaseProblem(event: Members): string | undefined {
  const type = findInAnyCase(event, "type");
  const parent = findInAnyCase(event, "parentID");
  const expected = ["AggregationEvent", "AssociationEvent"].find(
    (name) => name.toLowerCase() === getString(type.value).toLowerCase(),
  );
  if (expected === undefined || !isPresent(parent.value)) return undefined;
  if (type.value !== expected) return describeMember("type", type.value, `"${expected}"`);
  return type.problem ?? parent.problem;
}

/** Describes a payload that would be a hand-over, but for the case of a name or of a term. */
function findHandOverCaseProblem(event: Members): string | undefined {
  const step = findInAnyCase(event, "bizStep");
  const role = HOLDER_ROLES.get(normalizeTermInAnyCase(step.value));
  const parties = role === undefined ? undefined : findInAnyCase(event, `${role}List`).value;
  const partyType = (Array.isArray(parties) ? parties : [])
    .map((party) => findInAnyCase(getMembers(party), "type").value)
    .find((type) => normalizeTermInAnyCase(type) === "possessing_party");
  if (partyType === undefined) return undefined;
  return step.problem ?? findTermCaseProblem("bizStep", step.value) ?? findTermCaseProblem("a party's type", partyType);
}

function isPossessingParty(element: unknown): boolean {
  return getString(getMembers(element).type).replace(TERM_PREFIX_PATTERN, "") === "possessing_party";
}

function findHandOverProblem(event: Members, role: string): string | undefined {
  const name = `the ${role} of the possessing_party in ${role}List`;
  return (
    findSpellingProblem(event, `${role}List`) ??
    findListProblem(event, `${role}List`, (element) =>
      isPossessingParty(element)
        ? findIdentifierProblem(name, getMembers(element)[role])
        : findSpellingProblem(getMembers(element), "type"),
    )
  );
}

function isDeclarationTime(text: string): boolean {
  return isEventTime(text) && Number(matchTime(text)[1]) >= MIN_DECLARATION_YEAR;
}

function findPayloadProblem(logType: string, event: Members): string | undefined {
  const { type, action, parentID, bizStep, errorDeclaration, eventTime } = event;
  // An error declaration must repeat the members of a stored event, valid or not.
  if (isObject(errorDeclaration) && getString(type) !== "" && isEventTime(getString(eventTime))) {
    // Serializers write an absent declaration as an object of default values, such as a zero time.
    if (isDeclarationTime(getString(errorDeclaration.declarationTime))) return undefined;
    const expected = "no such member, or one whose declarationTime is an RFC 3339 time after 1970";
    return describeMember("errorDeclaration", errorDeclaration, expected);
  }
  if (isPresent(event.holder) && typeof event.holder !== "string")
    return describeMember("holder", event.holder, "a string");
  if (PREFIXED_TYPE_PATTERN.test(getString(type)) && isPresent(parentID))
    return describeMember("type", type, "AggregationEvent or AssociationEvent without a prefix");
  const holder = getString(event.holder);
  // EPCIS lets an observation omit its parent.
  const isPacking =
    (type === "AggregationEvent" || type === "AssociationEvent") && (action !== "OBSERVE" || isPresent(parentID));
  const role = HOLDER_ROLES.get(getString(bizStep).replace(TERM_PREFIX_PATTERN, ""));
  const problem =
    findKeyProblem(holder) ??
    (isPacking ? findPackingProblem(event) : undefined) ??
    (role === undefined ? undefined : findHandOverProblem(event, role)) ??
    findPackingCaseProblem(event) ??
    (holder === "" ? findHandOverCaseProblem(event) : undefined);
  if (problem !== undefined) return problem;
  const parties = role === undefined ? undefined : event[`${role}List`];
  const isHandOver = Array.isArray(parties) && parties.some(isPossessingParty);
  const isRead = isPacking || isHandOver || holder !== "";
  const isFinal = FINAL_TYPES.includes(logType);
  const spellingProblem = findSpellingProblem(event, "errorDeclaration");
  if (isRead && spellingProblem !== undefined) return spellingProblem;
  // The rules read a declaration without a type or a time as the event that it is meant to withdraw.
  const needsTime = isPacking || (isHandOver && holder === "") || ((isRead || isFinal) && isObject(errorDeclaration));
  if (needsTime && getString(type) === "") return describeMember("type", type, "an EPCIS type, such as ObjectEvent");
  if (isRead && isPresent(errorDeclaration) && !isObject(errorDeclaration))
    return describeMember("errorDeclaration", errorDeclaration, "an object");
  const isTimeRead = needsTime || (isPresent(eventTime) && (holder !== "" || isFinal));
  if (!isTimeRead || isEventTime(getString(eventTime))) return undefined;
  return describeMember("eventTime", eventTime, "an RFC 3339 time with its offset, such as 2026-03-01T08:00:00+01:00");
}
