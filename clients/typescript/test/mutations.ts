import { mock } from "node:test";
import { Decoder } from "../src/encoding.js";
import { decodeEntry } from "../src/entry.js";
import { decodeGrantState } from "../src/state.js";

/** An altered copy of a value, and a description of the change. */
export type Mutation<T> = [description: string, value: T];

/** A JSON value without booleans and null, which the files do not use. */
export type Json = string | number | Json[] | { [member: string]: Json };

/** Returns a copy of `data` with one bit of the byte at `offset` inverted. */
export function flipBit(data: Buffer, offset = 0): Buffer {
  const copy = Buffer.from(data);
  copy.writeUInt8(copy.readUInt8(offset) ^ 1, offset);
  return copy;
}

/** Alters the last byte of each field that `decode` reads from `data`, lengths and counts included. */
export function mutateFields(data: Buffer, decode: (data: Buffer) => unknown): Mutation<Buffer>[] {
  const readFixed = mock.method(Decoder.prototype, "readFixed");
  decode(data);
  const fields = readFixed.mock.calls.flatMap(({ result }) => (result?.length ? [result] : []));
  readFixed.mock.restore();
  const offsets = new Set(fields.map((field) => field.byteOffset - data.byteOffset + field.length - 1));
  return [...offsets].map((offset) => [`byte ${offset}`, flipBit(data, offset)]);
}

/** Deletes, duplicates and swaps items. Each result has the index of the first item that differs. */
export function mutateOrder<T>(items: readonly T[]): [...Mutation<T[]>, index: number][] {
  return items.flatMap((item, index) => {
    const mutations: [...Mutation<T[]>, number][] = [
      [`delete ${index}`, items.toSpliced(index, 1), index],
      [`duplicate ${index}`, items.toSpliced(index, 0, item), index + 1],
    ];
    const next = items[index + 1];
    if (next !== undefined) mutations.push([`swap ${index}`, items.toSpliced(index, 2, next, item), index]);
    return mutations;
  });
}

const replaceCharacter = (text: string, index: number) =>
  text.slice(0, index) + (text[index] === "1" ? "2" : "1") + text.slice(index + 1);

/** Alters each body line of a head, and its signatures together, because a spare signature may be invalid. */
export function mutateHead(note: string): Mutation<string>[] {
  const lines = note.split("\n");
  const alterSignature = (line: string) => (line.startsWith("—") ? replaceCharacter(line, line.length - 20) : line);
  return [
    ...lines
      .slice(0, 3)
      .map((line, index): Mutation<string> => [
        `line ${index}`,
        lines.with(index, replaceCharacter(line, 0)).join("\n"),
      ]),
    ["signatures", lines.map(alterSignature).join("\n")],
    ["one signature only", `${lines.slice(0, 5).join("\n")}\n`],
  ];
}

function mutateString(text: string, member: string): Mutation<string>[] {
  if (member === "head") return mutateHead(text);
  if (member !== "data" && member !== "state") return [["character", replaceCharacter(text, text.length - 1)]];
  const mutations = mutateFields(Buffer.from(text, "base64"), member === "data" ? decodeEntry : decodeGrantState);
  return mutations.map(([description, data]) => [description, data.toString("base64")]);
}

/** Alters every value and encoded field, reorders every array, and removes and adds members of every object. */
export function* mutateJson(value: Json, member = ""): Generator<Mutation<Json>> {
  if (typeof value === "number") {
    yield ["increment", value + 1];
  } else if (typeof value === "string") {
    yield* mutateString(value, member);
  } else if (Array.isArray(value)) {
    for (const [description, items] of mutateOrder(value)) yield [description, items];
    for (const [index, item] of value.entries()) {
      for (const [description, altered] of mutateJson(item))
        yield [`${index}/${description}`, value.with(index, altered)];
    }
  } else {
    yield ["unknown member", { ...value, unknown: 1 }];
    for (const [name, item] of Object.entries(value)) {
      yield [`remove ${name}`, Object.fromEntries(Object.entries(value).filter(([other]) => other !== name))];
      for (const [description, altered] of mutateJson(item, name))
        yield [`${name}/${description}`, { ...value, [name]: altered }];
    }
  }
}
