/** The audit's game rules, after docs/rules.md. `check/custom-rules.ts` recomputes their results. */
import { execFile } from "node:child_process";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { FIRST_GRANTED_ITEM_ID } from "../protocol/messages";

export const STALL_TIMER_COUNT = 5;

/**
 * A shared object is a stall that sells its granted items, and counts its sales and timers in one byte each.
 * An avatar's state is a hash of the accepted actions, the sum of the revisions that applied them, and the last payload.
 */
const createSource = (revision: number) => `
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

public final class AuditRules implements dev.throng.rules.GameRules {
    public byte[] createState(long avatarId) {
        return ByteBuffer.allocate(8).putInt((int) avatarId).array();
    }

    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        if (payload[0] == 0) return Optional.empty();
        if (payload[0] == 1) throw new IllegalArgumentException("payload[0]=1");
        ByteBuffer state = ByteBuffer.wrap(actor.state());
        return Optional.of(ByteBuffer.allocate(8 + payload.length)
                .putInt(31 * state.getInt() + (int) actor.sequence())
                .putInt(state.getInt() + ${revision})
                .put(payload)
                .array());
    }

    public Optional<Outcome> useObject(SharedObject stall, Use use) {
        byte[] state = {(byte) (stall.state()[0] + 1), stall.state()[1]};
        return stall.itemIds().stream()
                .filter(itemId -> itemId >= ${FIRST_GRANTED_ITEM_ID}L && use.payload()[0] != 0)
                .findFirst()
                .map(itemId -> new Outcome(state, new Transfer(itemId, use.avatarId())));
    }

    public Optional<Outcome> handleTimer(SharedObject stall) {
        byte[] state = {stall.state()[0], (byte) (stall.state()[1] + 1)};
        return Optional.of(new Outcome(state, List.of(), state[1] < ${STALL_TIMER_COUNT} ? 200 : Outcome.CANCEL_TIMER));
    }
}`;

/** Compiles one revision against `apiJarPath` with the JDK in `JAVA_HOME` or on `PATH`, and returns the jar's path. */
export async function buildRulesJar(directory: string, apiJarPath: string, revision: number): Promise<string> {
  const { JAVA_HOME } = process.env;
  const runTool = (name: string, ...args: string[]) =>
    promisify(execFile)(JAVA_HOME ? join(JAVA_HOME, "bin", name) : name, args);
  const classDirectory = join(directory, `rules-${revision}`);
  await mkdir(join(classDirectory, "META-INF/services"), { recursive: true });
  await writeFile(join(classDirectory, "META-INF/services/dev.throng.rules.GameRules"), "AuditRules\n");
  await writeFile(join(classDirectory, "AuditRules.java"), createSource(revision));
  await runTool("javac", "-cp", apiJarPath, join(classDirectory, "AuditRules.java"));
  await runTool("jar", "-c", "-f", `${classDirectory}.jar`, "-C", classDirectory, ".");
  return `${classDirectory}.jar`;
}
