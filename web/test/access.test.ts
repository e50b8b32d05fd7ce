import assert from "node:assert/strict";
import { test } from "node:test";
import { type AccessArea, constrainMove, type Position } from "../src/client/index.js";
import { readVectors } from "./support/vectors.js";

interface Walk {
  areas: AccessArea[];
  roles: string[];
  start: Position;
  moves: [dx: number, dy: number, dz: number, x: number, y: number, z: number][];
}

test("moves end where the servers' do", () => {
  const walks = readVectors<Walk[]>("access-vectors.json");
  assert.ok(walks.length > 0);
  for (const { areas, roles, start, moves } of walks) {
    let position = start;
    for (const [dx, dy, dz, x, y, z] of moves) {
      position = constrainMove(areas, roles, position, { dx, dy, dz });
      assert.deepEqual(position, { x, y, z });
    }
  }
});
