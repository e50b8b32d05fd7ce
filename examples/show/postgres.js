import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, readdirSync } from "node:fs";
import { chown, mkdir, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { delimiter, join } from "node:path";
import { promisify } from "node:util";

const runCommand = promisify(execFile);
const DEBIAN_DIRECTORY = "/usr/lib/postgresql";

/** Starts a new PostgreSQL in `directory`, on a free loopback port. Returns its URL and a function that stops it. */
export async function startPostgres(directory) {
  const binaryDirectory = findBinaryDirectory();
  // PostgreSQL refuses to run as root.
  const account = process.getuid() === 0 ? { uid: await readId("-u"), gid: await readId("-g") } : {};
  const runTool = (name, ...options) =>
    runCommand(join(binaryDirectory, name), options, { cwd: directory, ...account });
  const password = randomUUID();
  await mkdir(directory, { mode: 0o700 });
  await writeFile(join(directory, "password"), password);
  if (account.uid) for (const name of [".", "password"]) await chown(join(directory, name), account.uid, account.gid);
  await runTool(
    "initdb",
    "--pgdata=data",
    "--username=show",
    "--pwfile=password",
    "--auth=scram-sha-256",
    "--no-locale",
    "--encoding=UTF8",
    "--no-sync",
  );
  const port = await findFreePort();
  await runTool("pg_ctl", "start", "--pgdata=data", "--log=log", `--options=-h 127.0.0.1 -p ${port} -k ''`);
  return {
    url: `postgresql://show:${password}@127.0.0.1:${port}/postgres`,
    stop: () => runTool("pg_ctl", "stop", "--pgdata=data"),
  };
}

function findBinaryDirectory() {
  const versions = existsSync(DEBIAN_DIRECTORY) ? readdirSync(DEBIAN_DIRECTORY) : [];
  const directory = [
    ...versions.map((version) => join(DEBIAN_DIRECTORY, version, "bin")),
    ...process.env.PATH.split(delimiter),
  ].find((candidate) => ["initdb", "pg_ctl"].every((name) => existsSync(join(candidate, name))));
  if (!directory)
    throw new Error("PostgreSQL's initdb was not found. Install it, for example with: apt install postgresql");
  return directory;
}

async function readId(option) {
  return Number((await runCommand("id", [option, "nobody"])).stdout);
}

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}
