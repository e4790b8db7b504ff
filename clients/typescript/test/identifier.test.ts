import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { normalizeKey } from "../src/index.js";
import { readJson } from "./cluster.js";

const vectors = await readJson<{ canonical: string; spellings: string[] }[]>(
  fileURLToPath(new URL("../../../../testdata/key_vectors.json", import.meta.url)),
);

test("keys match the shared vectors", () => {
  for (const { canonical, spellings } of vectors) {
    for (const spelling of [canonical, ...spellings])
      assert.equal(normalizeKey(spelling).toString(), canonical, spelling);
  }
});
