// Identifiers are processed as latin1 strings, which have one character for each byte of a key.
import { isIPv6 } from "node:net";
import { encodeEventKey } from "./encoding.js";

const DIGITAL_LINK_PREFIX = "https://id.gs1.org/";
/** Precedes a container number in its URN. */
export const BIC_URN_PREFIX = "urn:epc:id:bic:";

/** How the components of one EPC URN scheme map to a Digital Link. */
interface Scheme {
  /** The GS1 application identifier of the key. */
  primary: string;
  /** The length of the company prefix and the reference together. An alphanumeric key has none. */
  digitCount?: number;
  /** Whether the first digit of the reference precedes the company prefix. */
  hasIndicator?: boolean;
  /** The application identifier of the third component, or "" if that continues the key. */
  qualifier?: string;
}

const SCHEMES = new Map<string, Scheme>([
  ["sgtin", { primary: "01", digitCount: 13, hasIndicator: true, qualifier: "21" }],
  ["lgtin", { primary: "01", digitCount: 13, hasIndicator: true, qualifier: "10" }],
  ["upui", { primary: "01", digitCount: 13, hasIndicator: true, qualifier: "235" }],
  ["itip", { primary: "8006", digitCount: 13, hasIndicator: true, qualifier: "21" }],
  ["sscc", { primary: "00", digitCount: 17, hasIndicator: true }],
  ["sgln", { primary: "414", digitCount: 12, qualifier: "254" }],
  ["pgln", { primary: "417", digitCount: 12 }],
  ["grai", { primary: "8003", digitCount: 12, qualifier: "" }],
  ["gdti", { primary: "253", digitCount: 12, qualifier: "" }],
  ["sgcn", { primary: "255", digitCount: 12, qualifier: "" }],
  ["gsin", { primary: "402", digitCount: 16 }],
  ["gsrn", { primary: "8018", digitCount: 17 }],
  ["gsrnp", { primary: "8017", digitCount: 17 }],
  ["ginc", { primary: "401" }],
  ["giai", { primary: "8004" }],
  ["cpi", { primary: "8010", qualifier: "8011" }],
]);

/** For each key of a Digital Link: its syntax, whose group ends in a check digit, and its qualifiers, most specific first. */
const PRIMARY_KEYS = new Map<string, [RegExp, ...string[]]>([
  ["00", [/^(\d{18})$/]],
  ["01", [/^(\d{14})$/, "21", "235", "10"]],
  ["253", [/^(\d{13})/]],
  ["255", [/^(\d{13})/]],
  ["401", [/^\d{4}./s]],
  ["402", [/^(\d{17})$/]],
  ["414", [/^(\d{13})$/, "254"]],
  ["417", [/^(\d{13})$/]],
  ["8003", [/^(\d{14})/]],
  ["8004", [/^\d{4}./s]],
  ["8006", [/^(\d{14})/, "21", "10"]],
  ["8010", [/^\d{4}./s, "8011"]],
  ["8017", [/^(\d{18})$/]],
  ["8018", [/^(\d{18})$/]],
]);

const SHORT_NAMES = new Map(
  Object.entries({
    sscc: "00",
    gtin: "01",
    lot: "10",
    ser: "21",
    cpv: "22",
    gdti: "253",
    glnx: "254",
    gcn: "255",
    ginc: "401",
    gsin: "402",
    gln: "414",
    grai: "8003",
    giai: "8004",
    itip: "8006",
    cpid: "8010",
    cpsn: "8011",
    gsrnp: "8017",
    gsrn: "8018",
    srin: "8019",
  }),
);

const USER_PATTERN = /[\w\-.~!$&'()*+,;=:%@]*@/;
const HOST_PATTERN =
  /\[(?<address>[\da-f:.]+)(?:%25[\w\-.~:]+)?\]|(?:[\w\-.~!$&'()*+,;=<>"\]\x80-\xff]|%[89a-f][\da-f]|%25)*/;
const LINK_PATTERN = new RegExp(
  `^https?://(?:${USER_PATTERN.source})?(?:${HOST_PATTERN.source})(?::\\d*)?(?<path>/[^?#]*)`,
  "i",
);
const INVALID_ESCAPE_PATTERN = /%(?![\da-f]{2})/i;

/**
 * Returns the spelling of `key` that a shard admits: the Digital Link on id.gs1.org of a GS1 identifier, or the
 * ISO 6346 number of a container's BIC URN. Any other key is unchanged.
 */
export function normalizeKey(key: string | Uint8Array): Buffer {
  const text = encodeEventKey(key).toString("latin1");
  const containerNumber = text.slice(BIC_URN_PREFIX.length);
  if (text.startsWith(BIC_URN_PREFIX) && isContainerNumber(containerNumber)) return Buffer.from(containerNumber);
  // A path before a numeric key may look like a short name.
  return Buffer.from(convertUrn(text) ?? convertLink(text) ?? convertLink(text, SHORT_NAMES) ?? text, "latin1");
}

/** Returns, without duplicates, `key`, its canonical spelling, and the BIC URN of a container number. */
export function listSpellings(key: string | Uint8Array): Buffer[] {
  const canonical = normalizeKey(key).toString("latin1");
  const spellings = new Set([encodeEventKey(key).toString("latin1"), canonical]);
  if (isContainerNumber(canonical)) spellings.add(BIC_URN_PREFIX + canonical);
  return [...spellings].map((spelling) => Buffer.from(spelling, "latin1"));
}

/** Reports whether `text` is an ISO 6346 number with its check digit. */
export function isContainerNumber(text: string): boolean {
  if (!/^[A-Z]{3}[UJZ]\d{7}$/.test(text)) return false;
  // A character's value is its index here. The multiples of 11 are not used.
  const alphabet = "0123456789A.BCDEFGHIJK.LMNOPQRSTU.VWXYZ";
  let sum = 0;
  for (let index = 0; index < text.length - 1; index++) sum += alphabet.indexOf(text.charAt(index)) << index;
  return text.endsWith(String((sum % 11) % 10));
}

function convertUrn(urn: string): string | undefined {
  const [, namespace = "", name = "", body = ""] = /^urn:epc:([^:]*):([^:]*):(.*)$/is.exec(urn) ?? [];
  const scheme = SCHEMES.get(name.toLowerCase());
  if (!scheme || INVALID_ESCAPE_PATTERN.test(body)) return undefined;
  const { primary, qualifier } = scheme;
  const [company = "", ...components] = decodeEscapes(body).split(".");
  let key = buildKey(scheme, company, components.splice(0, qualifier === undefined ? Infinity : 1).join("."));
  if (key === undefined || (primary === "8006" && components.length < 3)) return undefined;
  if (primary === "8006") key += components.splice(0, 2).join("");
  const serial = components.join(".");
  if (namespace.toLowerCase() === "idpat") return serial === "*" ? formatLink(primary, key) : undefined;
  if (qualifier !== undefined && serial === "") return undefined;
  return qualifier ? formatLink(primary, key, qualifier, serial) : formatLink(primary, key + serial);
}

function buildKey(scheme: Scheme, company: string, reference: string): string | undefined {
  if (!isNumeric(company) || (reference === "" && (scheme.hasIndicator === true || !scheme.digitCount)))
    return undefined;
  let key = company + reference;
  if (!scheme.digitCount) return key;
  if (key.length !== scheme.digitCount || !isNumeric(key)) return undefined;
  if (scheme.hasIndicator) key = reference.slice(0, 1) + company + reference.slice(1);
  return appendCheckDigit(scheme.primary === "8003" ? `0${key}` : key);
}

/** Returns the decoded segments of the path of `link`, or none if it is no valid HTTP URL. */
function splitPath(link: string): string[] {
  const { path, address } = LINK_PATTERN.exec(link)?.groups ?? {};
  if (address && !isIPv6(address)) return [];
  const hasControlCharacter = /^[^#]*[^\x20-\x7e\x80-\xff]/.test(link);
  if (!path || hasControlCharacter || INVALID_ESCAPE_PATTERN.test(link.replace(/^([^?#]*)\?[^#]*/, "$1"))) return [];
  // In a path with a character that needs an escape, an escaped slash also separates segments.
  const isEncoded = /^[\w\-.~!$&'()*+,;=:@[\]%/]*$/.test(path);
  const segments = isEncoded ? path.split("/").map(decodeEscapes) : decodeEscapes(path).split("/");
  while (segments.at(-1) === "") segments.pop();
  return segments.slice(segments.findIndex(Boolean));
}

function convertLink(link: string, names?: Map<string, string>): string | undefined {
  const segments = splitPath(link);
  const pairs: [string, string][] = [];
  // Any path may precede the key. From the key on, the segments are pairs.
  for (let index = segments.length % 2; index < segments.length; index += 2) {
    const [name = "", value = ""] = segments.slice(index, index + 2);
    pairs.push([names?.get(name) ?? name, value]);
  }
  for (const [index, [primary, value]] of pairs.entries()) {
    const key = primary === "01" && [8, 12, 13].includes(value.length) ? value.padStart(14, "0") : value;
    const [pattern, ...qualifiers] = PRIMARY_KEYS.get(primary) ?? [];
    const match = pattern?.exec(key);
    if (!match || (match[1] && appendCheckDigit(match[1].slice(0, -1)) !== match[1])) continue;
    const values = new Map(pairs.slice(index + 1));
    if (![...values.keys()].every(isNumeric)) return undefined;
    const qualifier = qualifiers.find((candidate) => values.get(candidate));
    return formatLink(primary, key, qualifier, values.get(qualifier ?? ""));
  }
  return undefined;
}

function formatLink(primary: string, key: string, qualifier = "", value = ""): string {
  const link = `${DIGITAL_LINK_PREFIX}${primary}/${escapeSegment(key)}`;
  // A location's extension 0 means that it has none.
  return value === "" || (qualifier === "254" && value === "0") ? link : `${link}/${qualifier}/${escapeSegment(value)}`;
}

function escapeSegment(segment: string): string {
  return segment.replace(/[^\w\-.~]/g, (byte) => `%${Buffer.from(byte, "latin1").toString("hex").toUpperCase()}`);
}

function decodeEscapes(text: string): string {
  return text.replace(/%[\da-f]{2}/gi, (escape) => Buffer.from(escape.slice(1), "hex").toString("latin1"));
}

/** Appends the GS1 modulo-10 check digit. */
function appendCheckDigit(digits: string): string {
  let sum = 0;
  for (let offset = 1; offset <= digits.length; offset++) sum += Number(digits.at(-offset)) * (offset % 2 ? 3 : 1);
  return `${digits}${(10 - (sum % 10)) % 10}`;
}

function isNumeric(text: string): boolean {
  return /^\d+$/.test(text);
}
