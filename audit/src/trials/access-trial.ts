/** The access areas of docs/access.md, and the versions of docs/settings.md. */
import type { Trial } from "./trial";

const AREA_SIZE = 2000;
const FLOOR_Z = 150;

export async function runAccessTrial(trial: Trial): Promise<void> {
  const { api, random, remoteSite } = trial.setting;
  const minX = remoteSite.x + 20_000 + random.nextInteger(0, 10_000);
  const [outside, inside] = [-500, 300].map((dx) => ({ x: minX + dx, y: remoteSite.y + AREA_SIZE / 2, z: 0 }));
  const area = { minX, minY: remoteSite.y, maxX: minX + AREA_SIZE, maxY: remoteSite.y + AREA_SIZE, floorZ: FLOOR_Z };
  const actor = await trial.addActor(outside);
  const name = await raceChanges(trial, { ...area, requiredRoles: ["ticket"], forbiddenActions: ["CHAT"] });
  trial.expectEqual("stored area", name, (await api.callForBody("GET", "/api/settings")).accessAreas[0].name);
  await actor.waitUntil("the new areas", () => actor.session.accessAreas[0]?.name === name);
  await trial.applyCommand(actor, { type: "setRoles", roles: ["other"] });
  await actor.waitUntil("the region's new settings", async () => (await actor.teleportTo(inside)) === "FORBIDDEN");
  // The previous round's area can have displaced the login.
  await actor.teleportTo(outside);

  trial.expectEqual(
    "walk into a closed area",
    { x: minX - 1, y: outside.y + 100, z: 0 },
    await actor.walkSteps(100, 10, 0, 10),
  );
  await trial.applyCommand(actor, { type: "setRoles", roles: ["ticket"] });
  trial.expectEqual("teleport with the role", "OK", await actor.teleportTo(inside));
  trial.expectEqual("walk below the floor", { ...inside, z: FLOOR_Z }, await actor.walkSteps(0, 0, -100, 3));
  trial.expectEqual(
    "forbidden chat",
    "FORBIDDEN",
    await actor.runAction({ type: "Chat", groupOnly: false, text: "a" }),
  );
  await trial.applyCommand(actor, { type: "setRoles", roles: [] });
  trial.expectEqual("walk deeper without the role", inside.x, (await actor.walkSteps(100, 0, 0, 3)).x);
  trial.expectEqual("walk out without the role", outside.x, (await actor.walkSteps(-100, 0, 0, 8)).x);
  trial.expectEqual("teleport without the role", "FORBIDDEN", await actor.teleportTo(inside));

  const [stranger, holder] = await Promise.all([
    trial.addActor(inside),
    trial.addActor(inside, { roles: ["ticket", "audit"] }),
  ]);
  trial.expectEqual("login in a closed area", { ...inside, x: minX - 1 }, stranger.state.position);
  trial.expectEqual("login with the role in its token", { ...inside, z: FLOOR_Z }, holder.state.position);
}

/** Sends two changes of one version until one is committed, and returns the name of its area. */
async function raceChanges(trial: Trial, area: object): Promise<string> {
  const { api, allocateId } = trial.setting;
  for (;;) {
    const { version } = await api.callForBody("GET", "/api/settings");
    const names = [allocateId(), allocateId()].map((id) => `area-${id}`);
    const answers = await Promise.all(
      names.map((name) => api.callRoute("PATCH", "/api/settings", { version, accessAreas: [{ name, ...area }] })),
    );
    const losers = answers.filter(({ statusCode }) => statusCode !== 200);
    trial.expectEqual(
      "conflicts of two changes of one version",
      losers.length === 2 ? [409, 409] : [409],
      losers.map(({ statusCode }) => statusCode),
    );
    if (losers.length < 2) return names[answers.findIndex(({ statusCode }) => statusCode === 200)];
  }
}
