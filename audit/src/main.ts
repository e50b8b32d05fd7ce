import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { checkRun } from "./check/check";
import { formatReport } from "./check/findings";
import { Credentials } from "./client/credentials";
import { AdminApi } from "./cluster/admin-api";
import { ClusterApi } from "./cluster/cluster-api";
import { FaultDriver } from "./cluster/fault-driver";
import { readFaultFile } from "./cluster/fault-file";
import { parsePlan } from "./cluster/fault-plan";
import { LocalCluster } from "./cluster/local-cluster";
import { inspectBackup } from "./cluster/online-backup";
import type { Operation } from "./cluster/operations";
import { Random } from "./random";
import { Recorder } from "./record/record-file";
import { replayRecord } from "./record/replay";
import { parseTrials } from "./trials/trials";
import { UsageError } from "./usage-error";
import { MIN_AVATAR_COUNT } from "./workload/population";
import { WARMUP_MS, Workload } from "./workload/workload";

const USAGE = `Usage: node audit.cjs COMMAND DIRECTORY [OPTIONS]
  local   Starts a cluster, records a run with faults in DIRECTORY, and checks it.
          --throng PATH [--seed 1] [--avatars 150] [--seconds 60] [--nodes 7] [--gateways 0] [--node-capacity 100]
          [--plan 5 (drawn faults) | --plan kill,pause+wipe,kill:gateway,all,rolling] [--rules-api JAR]
          [--zones 0] [--base-port PORT] [--udp-percent 50] [--extras 0] [--trials all | --trials moderation,cue]
          [--check later]
  record  Records a run against a running cluster.
          --connect URL,... --credentials DIRECTORY [--admin URL,...] [--seed 1] [--avatars 150] [--seconds 60]
          [--rules-revision 0] [--udp-percent 50] [--extras 0]
  check   Checks a record, and writes DIRECTORY/report.json.
          [--faults FILE] [--fault-uncertainty-ms 1000] [--round-trip-ms 0]
  trace   Prints a record's observations, one JSON object per line.
          [--record record.bin] [--session N] [--entity ID] [--from-ms 0] [--to-ms MS]`;
const OPTION_NAMES = [...new Set(USAGE.match(/(?<=--)[a-z-]+/g))];
const EXIT_STATUSES = { pass: 0, fail: 1, void: 3 };
const START_TIMEOUT_MS = 180_000;

class Arguments {
  readonly command: string;
  readonly directory: string;
  readonly recordPath: string;
  readonly values: Record<string, string | undefined>;

  constructor() {
    const options = Object.fromEntries(OPTION_NAMES.map((name) => [name, { type: "string" as const }]));
    const { values, positionals } = parseArgs({ options, allowPositionals: true });
    if (positionals.length !== 2) throw new UsageError(USAGE);
    this.command = positionals[0];
    this.directory = resolve(positionals[1]);
    this.recordPath = join(this.directory, values.record ?? "record.bin");
    this.values = values;
  }

  getString(name: string): string {
    const value = this.values[name];
    if (value === undefined) throw new UsageError(`--${name} is required`);
    return value;
  }

  getInteger(name: string, defaultValue: number, min = 0, max = Number.MAX_SAFE_INTEGER): number {
    const value = Number(this.values[name] ?? defaultValue);
    if (!Number.isInteger(value) || value < min || value > max)
      throw new UsageError(`--${name}=${this.values[name]} must be an integer in ${min}..${max}`);
    return value;
  }

  /** Returns the options of the load, and creates the output directory. */
  prepareRun(): { seed: number; avatarCount: number; extraCount: number; durationMs: number } {
    const seed = this.getInteger("seed", 1, 0, 100_000_000);
    const avatarCount = this.getInteger("avatars", 150, MIN_AVATAR_COUNT, 1000);
    const durationMs = this.getInteger("seconds", 60, 1) * 1000;
    if (existsSync(this.recordPath)) throw new UsageError(`${this.recordPath} already exists`);
    mkdirSync(this.directory, { recursive: true });
    return { seed, avatarCount, extraCount: this.getInteger("extras", 0, 0, 5000), durationMs };
  }
}

async function recordLocalRun(args: Arguments): Promise<void> {
  const { seed, avatarCount, extraCount, durationMs } = args.prepareRun();
  const random = new Random(~seed);
  const gatewayCount = args.getInteger("gateways", 0, 0, 100);
  if (gatewayCount === 1 || gatewayCount === 2)
    throw new UsageError(`--gateways=${gatewayCount} must be 0 or at least 3, since two can fail at once`);
  const zoneCount = args.getInteger("zones", 0, 0, 100);
  if (zoneCount === 1 || zoneCount === 2) throw new UsageError(`--zones=${zoneCount} must be 0 or at least 3`);
  const plan = parsePlan(args.values.plan ?? "5", gatewayCount > 0, zoneCount > 0, random);
  const hasOperation = (name: Operation) => plan.some(({ operation }) => operation === name);
  const trialNames = parseTrials(args.values.trials);
  if (trialNames.length > 0 && hasOperation("backup"))
    throw new UsageError("--trials cannot run with the operation backup, which ends their sessions");
  const rulesApiPath =
    hasOperation("rules") || hasOperation("deploy") || trialNames.includes("object")
      ? args.getString("rules-api")
      : args.values["rules-api"];
  const cluster = await LocalCluster.start({
    throngPath: resolve(args.getString("throng")),
    directory: args.directory,
    nodeCount: args.getInteger("nodes", 7, 5, 100),
    gatewayCount,
    nodeCapacity: args.getInteger("node-capacity", 100, 1),
    zoneCount,
    basePort: args.getInteger("base-port", 0, 0, 60_000),
    rulesApiPath,
  });
  await cluster.waitUntilHealthy(START_TIMEOUT_MS);
  const recorder = new Recorder(args.recordPath);
  const environment = {
    addresses: cluster.getClientAddresses(),
    credentials: cluster.credentials,
    udpPercent: args.getInteger("udp-percent", 50, 0, 100),
    recorder,
  };
  const driver = new FaultDriver(cluster, recorder, random);
  const faultsEnd = sleep(WARMUP_MS)
    .then(() => driver.runPlan(plan))
    .then(() => sleep(5000));
  const actorEnvironment = { ...environment, recorder: new Recorder(join(args.directory, "trials.bin")) };
  const getAdmins = () => cluster.getServers().map(({ admin }) => admin);
  const workload = new Workload(environment, getAdmins, {
    seed,
    avatarCount,
    extraCount,
    rulesRevision: rulesApiPath ? 1 : 0,
    trials: { names: trialNames, environment: actorEnvironment },
  });
  await workload.run(Promise.all([faultsEnd, sleep(durationMs)]));
  if (hasOperation("onlineBackup"))
    await inspectBackup(
      cluster,
      new ClusterApi(getAdmins, random),
      actorEnvironment,
      recorder,
      workload.getAvatarIds(),
      random,
    );
  actorEnvironment.recorder.close();
  recorder.close();
  await cluster.stop();
}

async function recordRemoteRun(args: Arguments): Promise<void> {
  const credentials = new Credentials(args.getString("credentials"));
  const addresses = args.getString("connect").split(",");
  const admins = args.values.admin?.split(",").map((address) => new AdminApi(address, credentials)) ?? [];
  const { seed, avatarCount, extraCount, durationMs } = args.prepareRun();
  const recorder = new Recorder(args.recordPath);
  console.log(`Started at Unix time ${recorder.startUnixMs / 1000}`);
  await new Workload(
    { addresses, credentials, recorder, udpPercent: args.getInteger("udp-percent", 50, 0, 100) },
    () => admins,
    {
      seed,
      avatarCount,
      extraCount,
      rulesRevision: args.getInteger("rules-revision", 0),
    },
  ).run(sleep(durationMs));
  recorder.close();
}

function checkRecord(args: Arguments): number {
  const faultPath = args.values.faults;
  const report = checkRun((observer) => replayRecord(args.recordPath, observer), {
    readExternalFaults: (startUnixMs) => (faultPath ? readFaultFile(faultPath, startUnixMs) : []),
    faultUncertaintyMs: args.getInteger("fault-uncertainty-ms", faultPath ? 1000 : 0),
    roundTripMs: args.getInteger("round-trip-ms", 0),
  });
  writeFileSync(join(args.directory, "report.json"), JSON.stringify(report, null, 2));
  console.log(formatReport(report));
  return EXIT_STATUSES[report.verdict];
}

function printTrace(args: Arguments): void {
  const [onlySession, entityId] = [args.getInteger("session", 0), args.getInteger("entity", 0)];
  const [fromMs, toMs] = [args.getInteger("from-ms", 0), args.getInteger("to-ms", Number.MAX_SAFE_INTEGER)];
  replayRecord(args.recordPath, (timeMs, session, observation) => {
    const id = observation.type === "entity" ? observation.state.id : "id" in observation ? observation.id : undefined;
    const isSelected =
      (onlySession ? session === onlySession : !entityId || id !== undefined) && (id === undefined || id === entityId);
    if (isSelected && timeMs >= fromMs && timeMs <= toMs)
      writeFileSync(1, `${JSON.stringify({ timeMs: Math.round(timeMs), session, ...observation })}\n`);
  });
}

async function runCommand(): Promise<number> {
  const args = new Arguments();
  switch (args.command) {
    case "local":
      await recordLocalRun(args);
      return args.values.check === "later" ? 0 : checkRecord(args);
    case "record":
      await recordRemoteRun(args);
      return 0;
    case "check":
      return checkRecord(args);
    case "trace":
      printTrace(args);
      return 0;
    default:
      throw new UsageError(USAGE);
  }
}

// An explicit exit runs the handler that kills a local cluster.
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
runCommand().then(process.exit, (error) => {
  if (error.code === "EPIPE") process.exit(0);
  const isUsage = error instanceof UsageError || /^(ERR_PARSE_ARGS|ENOENT)/.test(error.code);
  console.error(isUsage ? error.message : error);
  process.exit(isUsage ? 2 : 1);
});
