import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

test("npm pack in a fresh checkout has the code", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "chainlog-package-"));
  context.after(() => rm(directory, { recursive: true }));
  const filter = (path: string) => !["build", "node_modules"].includes(basename(path));
  await cp(new URL("../..", import.meta.url), directory, { recursive: true, filter });
  const { stdout } = await promisify(execFile)("npm", ["pack", "--dry-run", "--json", "--prefer-offline"], {
    cwd: directory,
  });
  const paths = (JSON.parse(stdout) as { files: { path: string }[] }[]).flatMap(({ files }) =>
    files.map(({ path }) => path),
  );
  for (const path of ["build/src/index.js", "build/src/index.d.ts"])
    assert.ok(paths.includes(path), `${path} is missing`);
});
