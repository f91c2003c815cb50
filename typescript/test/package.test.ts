// The package, as npm packs it and a project installs it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, mkdir, readFile, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster, PACKAGE_DIRECTORY } from "./harness.js";

const PROGRAM = `
import { Client, loadConfig, RequestError } from "vireo-sdk";

async function main(): Promise<void> {
  const client = new Client(await loadConfig("../data"));
  const answer = await client.submit("team", new Blob(["abc"]));
  // @ts-expect-error Only an answer that has succeeded has a result.
  void answer.result;
  if (answer.status === "succeeded") console.log(answer.result.toString());
  await client.get("team", "absent").catch((error: unknown) => console.log(error instanceof RequestError));
}

void main();
`;

async function runCommand(directory: string, program: string, ...parameters: string[]): Promise<string> {
  return (await promisify(execFile)(program, parameters, { cwd: directory })).stdout;
}

test("an empty project uses the package from ESM and CommonJS, with its types", async (context) => {
  const cluster = await Cluster.start();
  context.after(cluster.stop);
  // Packing rebuilds dist, from which the other tests run.
  const [copy, project] = [join(cluster.directory, "copy"), join(cluster.directory, "project")];
  for (const name of ["package.json", "tsconfig.json", "src"]) {
    await cp(join(PACKAGE_DIRECTORY, name), join(copy, name), { recursive: true });
  }
  const modules = join(PACKAGE_DIRECTORY, "node_modules");
  await symlink(modules, join(copy, "node_modules"));
  const archive = join(copy, (await runCommand(copy, "npm", "pack", "--silent")).trim());

  await mkdir(project);
  await writeFile(join(project, "package.json"), "{}");
  await runCommand(project, "npm", "install", "--offline", "--no-audit", archive);
  await symlink(join(modules, "@types"), join(project, "node_modules", "@types"));
  for (const name of ["main.mts", "main.cts"]) await writeFile(join(project, name), PROGRAM);
  await runCommand(project, join(modules, ".bin", "tsc"), "--strict", "--module", "node16", "main.mts", "main.cts");
  for (const name of ["main.mjs", "main.cjs"]) assert.equal(await runCommand(project, "node", name), "cba\ntrue\n");
});

test("the lock file names no registry", async () => {
  assert.doesNotMatch(await readFile(join(PACKAGE_DIRECTORY, "package-lock.json"), "utf8"), /"resolved"/);
});
