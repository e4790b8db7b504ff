import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { findEventProblem } from "../src/payload.js";
import { readJson } from "./cluster.js";

const vectors = await readJson<{ type?: string; key?: string; payload?: unknown; problem?: string }[]>(
  fileURLToPath(new URL("../../../../testdata/payload_vectors.json", import.meta.url)),
);

test("the check of events matches the shared vectors", () => {
  for (const vector of vectors) {
    const problem = findEventProblem(vector.type ?? "scan", vector.key ?? "box", JSON.stringify(vector.payload ?? {}));
    const isExpected = vector.problem === undefined ? problem === undefined : problem?.includes(vector.problem);
    assert.ok(isExpected, `${JSON.stringify(vector)} has the problem ${String(problem)}`);
  }
});

test("a byte order mark is refused only before custody members", () => {
  for (const payload of ['{"holder":"a"}', ' {"bizStep":"receiving"}', '{"parentID":"t"}', '{"errorDeclaration":{}}']) {
    assert.match(findEventProblem("scan", "box", Buffer.from(`\uFEFF${payload}`)) ?? "", /byte order mark/);
  }
  for (const payload of ['{"holder":null,"weight":1}', "holder,weight", ""]) {
    assert.equal(findEventProblem("scan", "box", `\uFEFF${payload}`), undefined);
  }
});
