import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, symlink } from "node:fs/promises";
import { type AddressInfo, connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Method, Request, Response } from "../src/api.js";
import { type AppendResult, Client, type ClientOptions, loadTrust, SigningKey, type Trust } from "../src/index.js";
import { Endpoint } from "../src/transport.js";

/** The only shard of a test cluster. */
export const SHARD = "nl/rtm";
/** A deadline that only a fault, and never a slow machine, should reach. */
export const TIMEOUT_MS = 120_000;

/** An element of the nodes.json of `chainlog dev`. */
export interface NodeProcess {
  name: string;
  address: string;
  data_directory: string;
  pid: number;
}

/** Reads a JSON file that a chainlog command wrote. */
export async function readJson<T>(path: string): Promise<T> {
  return JSON.parse(await readFile(path, "utf8")) as T;
}

/** Returns the position and chain hash of a result, which must be saved. */
export function getReceipt(result: AppendResult): { position: bigint; chainHash: Buffer } {
  if (result.outcome !== "saved") assert.fail(`${result.outcome}: ${result.error.message}`);
  return { position: result.position, chainHash: result.chainHash };
}

/** Lets `alter` modify each response that a client receives, until the test's mocks are restored. */
export function alterResponses(
  context: TestContext,
  alter: (response: Response<Method>, address: string, request: Request) => void,
): void {
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  async function callAndAlter(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    const response = await callMethod.apply(this, call);
    alter(response, this.address, call[1]);
    return response;
  }
  context.mock.method(Endpoint.prototype, "callMethod", callAndAlter);
}

/** Limits the rate of each authenticated connection that is opened to `cluster`, until the test ends. */
export async function throttleLinks(
  context: TestContext,
  cluster: Cluster,
  { uploadBytesPerMs = Infinity, downloadBytesPerMs = Infinity },
): Promise<void> {
  const SLICE_SIZE = 16 << 10;
  const createThrottle = (bytesPerMs: number) =>
    async function* (chunks: AsyncIterable<Buffer>) {
      for await (const chunk of chunks) {
        for (let offset = 0; offset < chunk.length; offset += SLICE_SIZE) {
          const slice = chunk.subarray(offset, offset + SLICE_SIZE);
          yield await sleep(slice.length / bytesPerMs, slice);
        }
      }
    };
  const proxyAddresses = new Map<string, string>();
  for (const { address } of cluster.nodes) {
    const { hostname, port } = new URL(`https://${address}`);
    const proxy = createServer((socket) => {
      const upstream = connect(Number(port), hostname);
      pipeline(socket, createThrottle(uploadBytesPerMs), upstream, createThrottle(downloadBytesPerMs), socket).catch(
        () => undefined,
      );
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    context.after(() => proxy.close());
    proxyAddresses.set(address, `127.0.0.1:${(proxy.address() as AddressInfo).port}`);
  }
  const createEndpoint = Endpoint.createAuthenticated.bind(Endpoint);
  context.mock.method(
    Endpoint,
    "createAuthenticated",
    (...[node, certificates, key]: Parameters<typeof createEndpoint>) =>
      createEndpoint({ ...node, address: proxyAddresses.get(node.address) ?? "" }, certificates, key),
  );
}

/** A `chainlog dev` cluster on free ports, built from this checkout. */
export class Cluster {
  private readonly clients: Client[] = [];

  private constructor(
    readonly directory: string,
    private readonly child: ChildProcess,
    readonly nodes: NodeProcess[],
    readonly trust: Trust,
    readonly adminKey: SigningKey,
  ) {}

  static async start(): Promise<Cluster> {
    const directory = await mkdtemp(join(tmpdir(), "chainlog-typescript-"));
    const binary = join(directory, "chainlog");
    const buildDirectory = process.env.CHAINLOG_TEST_BUILD_DIRECTORY;
    if (buildDirectory) {
      await symlink(join(buildDirectory, "chainlog"), binary);
    } else {
      await promisify(execFile)("go", ["build", "-o", binary, "./cmd/chainlog"], {
        cwd: new URL("../../../..", import.meta.url),
      });
    }
    // With an inherited stderr, a cluster that outlives a crashed test file would block `node --test`.
    const child = spawn(binary, ["dev", "--shards", SHARD], { cwd: directory, stdio: ["ignore", "pipe", "pipe"] });
    child.stderr.pipe(process.stderr);
    for await (const line of createInterface(child.stdout)) {
      if (line !== "ready") continue;
      const nodes = await readJson<NodeProcess[]>(join(directory, ".chainlog/nodes.json"));
      const trust = await loadTrust(join(directory, ".chainlog/trust.json"));
      return new Cluster(directory, child, nodes, trust, await SigningKey.load(join(directory, ".chainlog/admin.key")));
    }
    assert.fail("chainlog dev exited before it was ready");
  }

  createClient(options: Partial<ClientOptions> = {}): Client {
    const seeds = { nl: this.nodes.map(({ address }) => address) };
    const client = new Client({ trust: this.trust, seeds, key: this.adminKey, timeoutMs: TIMEOUT_MS, ...options });
    this.clients.push(client);
    return client;
  }

  /** Runs a command with `--json`, and returns its exit code and its output. */
  async tryCommand(
    ...commandArguments: string[]
  ): Promise<{ exitCode: number | null; stdout: string; stderr: string }> {
    const flags = ["--json", "--config", ".chainlog/config.json", "--timeout", `${TIMEOUT_MS}ms`];
    return new Promise((resolve) => {
      const binary = join(this.directory, "chainlog");
      const child = execFile(
        binary,
        [...commandArguments, ...flags],
        { cwd: this.directory },
        (_error, stdout, stderr) => {
          resolve({ exitCode: child.exitCode, stdout, stderr });
        },
      );
    });
  }

  /** Runs a command that must succeed, and returns its lines of output. */
  async runCommand<T>(...commandArguments: string[]): Promise<T[]> {
    const { exitCode, stdout, stderr } = await this.tryCommand(...commandArguments);
    assert.equal(exitCode, 0, `chainlog ${commandArguments.join(" ")}: ${stderr}`);
    return stdout
      .split("\n")
      .filter(Boolean)
      .map((line) => JSON.parse(line) as T);
  }

  /** Runs a command that appends one entry to the shard, and returns the entry's position. */
  async appendByCommand(command: string, ...flags: string[]): Promise<number> {
    const [receipt] = await this.runCommand<{ position: number }>(command, SHARD, ...flags);
    assert.ok(receipt);
    return receipt.position;
  }

  /** Generates a key with a grant, and saves it as SUBJECT.key. */
  async createGrantedKey(subject: string, permissions: string, ...flags: string[]) {
    const key = SigningKey.generate();
    await key.save(join(this.directory, `${subject}.key`));
    const holder = ["--public-key", key.publicKey.toString("hex"), "--subject", subject];
    return { key, grant: await this.appendByCommand("grant", ...holder, "--allow", permissions, ...flags) };
  }

  async getLeader(): Promise<NodeProcess> {
    const [status] = await this.runCommand<{ leader: string }>("status", SHARD);
    return this.nodes.find(({ name }) => name === status?.leader) ?? assert.fail(`${SHARD} has no leader`);
  }

  async stop(): Promise<void> {
    for (const client of this.clients) client.close();
    this.child.kill("SIGINT");
    await once(this.child, "exit");
    await rm(this.directory, { recursive: true });
  }
}
