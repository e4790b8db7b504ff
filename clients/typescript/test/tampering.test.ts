import assert from "node:assert/strict";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { encodeBytes, encodeInt64, encodeList, encodeVarint } from "../src/encoding.js";
import { decodeEntry } from "../src/entry.js";
import { decodePageFile, getPagePath, getStatePath, type PageFile } from "../src/export.js";
import { auditExport, ChainlogError, SigningKey, verifyHistory, verifyProof, verifyReceipt } from "../src/index.js";
import { decodePage, type LogRecord } from "../src/record.js";
import { decodeState } from "../src/state.js";
import { Cluster, readJson, SHARD } from "./cluster.js";
import { flipBit, type Json, mutateFields, mutateHead, mutateJson, mutateOrder } from "./mutations.js";

const INTEGRITY_EXIT_CODE = 5;
const USAGE_EXIT_CODE = 2;

const cluster = await Cluster.start();
after(() => cluster.stop());
const exportDirectory = join(cluster.directory, "export");
const proofPath = join(cluster.directory, "proof.json");

/** Writes a log with a delegation, a rotation, an erasure, a revocation and two checkpoints. */
async function populateShard() {
  await cluster.createGrantedKey("broker", "append,read,grant");
  const { grant } = await cluster.createGrantedKey("scanner", "append", "--types", "gate_", "--key-file", "broker.key");
  const key = SigningKey.generate();
  const rotation = await cluster.appendByCommand(
    "rotate",
    "--grant",
    String(grant),
    "--new-public-key",
    key.publicKey.toString("hex"),
  );
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  const result = await writer.appendEvents(
    ["kept", "erased"].map((name) => ({ type: "gate_in", key: name, payload: "{}" })),
  );
  assert.ok(result.outcome === "saved");
  await cluster.appendByCommand("erase", "--key", "erased");
  await cluster.runCommand("compact", SHARD);
  const checkpoint = await cluster.appendByCommand("checkpoint", "--wait-attested");
  await writer.appendEvents([{ type: "gate_out", key: "kept", payload: "{}" }]);
  const revocation = await cluster.appendByCommand("revoke", "--grant", String(grant));
  await cluster.appendByCommand("checkpoint");
  await cluster.runCommand("export", SHARD, exportDirectory);
  return { events: Number(result.position), grant, rotation, checkpoint, revocation };
}
const positions = await populateShard();

function encodePageFile({ firstPosition, head, consistencyProof, chainHashes, page }: PageFile): Buffer {
  const proofs = [encodeList(consistencyProof), encodeList(chainHashes)];
  return Buffer.concat([
    Buffer.from([1]),
    encodeVarint(firstPosition),
    encodeBytes(head),
    ...proofs,
    encodeBytes(page),
  ]);
}

function encodePage(records: LogRecord[]): Buffer {
  return Buffer.concat(records.flatMap(({ timestamp, data }) => [encodeInt64(timestamp), encodeBytes(data)]));
}

/** The new content of a file, or undefined to delete it, and the position that both verifiers must name. */
type Case = [description: string, content: Buffer | string | undefined, position?: bigint];

/** Writes each case to `path`, and requires both the command and `verify` to reject it. */
async function checkRejections(
  context: TestContext,
  path: string,
  cases: Iterable<Case>,
  command: string[],
  verify: () => Promise<unknown>,
) {
  const original = await readFile(path);
  const failures: string[] = [];
  let caseCount = 0;
  for (const [description, content, position] of cases) {
    caseCount++;
    await (content === undefined ? rm(path) : writeFile(path, content));
    const [{ exitCode, stdout }, error] = await Promise.all([
      cluster.tryCommand(...command),
      verify().catch((reason: unknown) => reason),
    ]);
    if (!(error instanceof ChainlogError) || (position !== undefined && error.position !== position)) {
      failures.push(`${description}: TypeScript returned ${String(error)}, expected position ${position ?? "none"}`);
    }
    const isRejected =
      position === undefined
        ? exitCode === INTEGRITY_EXIT_CODE || exitCode === USAGE_EXIT_CODE
        : exitCode === INTEGRITY_EXIT_CODE &&
          (JSON.parse(stdout) as { position: number }).position === Number(position);
    if (!isRejected)
      failures.push(
        `${description}: Go exited with ${String(exitCode)}, expected position ${position ?? "none"}: ${stdout}`,
      );
  }
  await writeFile(path, original);
  context.diagnostic(`${caseCount} cases`);
  assert.ok(caseCount > 0);
  assert.deepEqual(failures, []);
}

function checkExportRejections(context: TestContext, path: string, cases: Iterable<Case>) {
  const command = ["audit", "--export", exportDirectory];
  return checkRejections(context, path, cases, command, () => auditExport(exportDirectory, cluster.trust));
}

function* mutateJsonFile(value: Json): Generator<Case> {
  for (const [description, altered] of mutateJson(value)) yield [description, JSON.stringify(altered)];
}

async function checkProofRejections(context: TestContext, verify: () => Promise<unknown>) {
  await checkRejections(context, proofPath, mutateJsonFile(await readJson(proofPath)), ["verify", proofPath], verify);
}

function* mutatePageFile(file: PageFile): Generator<Case> {
  const { firstPosition, chainHashes, consistencyProof } = file;
  const encodeWith = (fields: Partial<PageFile>) => encodePageFile({ ...file, ...fields });
  yield ["missing file", undefined, firstPosition];
  yield ["version", flipBit(encodeWith({})), firstPosition];
  yield ["first_position", encodeWith({ firstPosition: firstPosition + 1n }), firstPosition];
  for (const [description, head] of mutateHead(file.head))
    yield [`head ${description}`, encodeWith({ head }), firstPosition];
  for (const [index, hash] of consistencyProof.entries()) {
    yield [
      `proof ${index}`,
      encodeWith({ consistencyProof: consistencyProof.with(index, flipBit(hash)) }),
      firstPosition,
    ];
  }
  for (const [index, hash] of chainHashes.entries()) {
    yield [
      `chain hash ${index}`,
      encodeWith({ chainHashes: chainHashes.with(index, flipBit(hash)) }),
      firstPosition + BigInt(index),
    ];
  }
  const records = decodePage(file.page, firstPosition);
  for (const [description, reordered, index] of mutateOrder(records)) {
    yield [description, encodeWith({ page: encodePage(reordered) }), firstPosition + BigInt(index)];
  }
  for (const [index, record] of records.entries()) {
    const encodeRecord = (fields: Partial<LogRecord>) =>
      encodeWith({ page: encodePage(records.with(index, { ...record, ...fields })) });
    yield [`timestamp of ${record.position}`, encodeRecord({ timestamp: record.timestamp + 1n }), record.position];
    for (const [description, data] of mutateFields(record.data, decodeEntry)) {
      yield [`${description} of ${record.position}`, encodeRecord({ data }), record.position];
    }
  }
}

test("proofs of every kind of entry verify, with and without content", async () => {
  const proveEntry = async (position: number, ...flags: string[]) => {
    await rm(proofPath, { force: true });
    await cluster.runCommand("prove", SHARD, String(position), "--output", proofPath, ...flags);
    await cluster.runCommand("verify", proofPath);
    return verifyProof(await readFile(proofPath, "utf8"), cluster.trust);
  };
  for (let position = 1; position <= positions.revocation; position++) {
    assert.equal((await proveEntry(position)).record.position, BigInt(position));
  }
  const { authority, tombstones } = await proveEntry(positions.events, "--omit-content");
  assert.deepEqual(
    authority.map(({ subject }) => subject),
    ["scanner", "broker", "administrator", "root"],
  );
  assert.deepEqual(
    tombstones.map(({ record }) => record.subject),
    ["administrator"],
  );
});

test("both implementations count an export alike, from the genesis and from a checkpoint", async () => {
  const partialDirectory = join(cluster.directory, "partial");
  await cluster.runCommand("export", SHARD, partialDirectory, "--from-checkpoint", String(positions.checkpoint));
  await assert.rejects(auditExport(partialDirectory, cluster.trust), { code: "invalid_argument" });
  for (const directory of [exportDirectory, partialDirectory]) {
    const fromCheckpoint = directory === exportDirectory ? 1n : BigInt(positions.checkpoint);
    const command = ["audit", "--export", directory, "--from-checkpoint", String(fromCheckpoint)];
    const [expected] = await cluster.runCommand<Record<string, number>>(...command);
    const { verifiedCount, erasedCount } = await auditExport(directory, cluster.trust, { fromCheckpoint });
    assert.deepEqual([verifiedCount, erasedCount], [expected?.verified_count, expected?.erased_count]);
    assert.equal(erasedCount, directory === exportDirectory ? 1 : 0);
  }
  await cluster.appendByCommand("checkpoint");
  const knownHeads = [(await cluster.createClient().getHead(SHARD)).note];
  await assert.rejects(auditExport(exportDirectory, cluster.trust, { knownHeads }), { code: "truncated" });
});

test("both implementations reject every alteration of a history", async (context) => {
  await cluster.runCommand("prove", SHARD, "--key", "kept", "--output", proofPath);
  const verifyFile = async () => verifyHistory(await readFile(proofPath, "utf8"), cluster.trust);
  assert.equal((await verifyFile()).events.length, 2);
  await checkProofRejections(context, verifyFile);
});

test("both implementations reject every alteration of a receipt", async (context) => {
  const result = await cluster
    .createClient()
    .createWriter(SHARD)
    .appendEvents([{ type: "gate_in", key: "receipt", payload: "{}" }]);
  assert.ok(result.outcome === "saved");
  await writeFile(proofPath, result.receipt.encodeFile());
  const verifyFile = async () => verifyReceipt(await readFile(proofPath, "utf8"), cluster.trust);
  await Promise.all([verifyFile(), cluster.runCommand("verify", proofPath)]);
  await checkProofRejections(context, verifyFile);
});

test("both implementations reject every alteration of a proof", async (context) => {
  await rm(proofPath, { force: true });
  await cluster.runCommand("prove", SHARD, String(positions.events), "--output", proofPath);
  const verify = async () => verifyProof(await readFile(proofPath, "utf8"), cluster.trust);
  await checkProofRejections(context, verify);
});

test("both implementations reject every alteration of export.json", async (context) => {
  const path = join(exportDirectory, "export.json");
  await checkExportRejections(context, path, mutateJsonFile(await readJson<Json>(path)));
});

test("both implementations name the position of every alteration of a page", async (context) => {
  for (const name of await readdir(join(getPagePath(exportDirectory, 1n), ".."))) {
    const path = getPagePath(exportDirectory, BigInt(parseInt(name, 10)));
    await checkExportRejections(context, path, mutatePageFile(decodePageFile(await readFile(path))));
  }
});

test("both implementations reject a page file or a state file that is inserted", async (context) => {
  const position = BigInt(positions.grant);
  for (const [getPath, sourcePosition] of [
    [getPagePath, 1n],
    [getStatePath, BigInt(positions.checkpoint)],
  ] as const) {
    const path = getPath(exportDirectory, position);
    const content = await readFile(getPath(exportDirectory, sourcePosition));
    await writeFile(path, content);
    await checkExportRejections(context, path, [["inserted file", content]]);
    await rm(path);
  }
});

test("both implementations name the checkpoint of every alteration of a state", async (context) => {
  const position = BigInt(positions.checkpoint);
  const path = getStatePath(exportDirectory, position);
  const cases = mutateFields(await readFile(path), decodeState).map((mutation): Case => [...mutation, position]);
  await checkExportRejections(context, path, cases);
});
