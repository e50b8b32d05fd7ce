import assert from "node:assert/strict";
import { test } from "node:test";
import { WORLD_SIZE } from "../src/client/limits.js";
import { PoseInterpolator, predictPose } from "../src/client/motion.js";

const createPose = (x: number, heading = 0) => ({ x, y: 0, z: 0, heading });

test("interpolation turns the short way and stops at the target", () => {
  const interpolator = new PoseInterpolator(createPose(0, 250));
  interpolator.setTarget(createPose(100, 10), 1_000, 100);
  assert.deepEqual(interpolator.getPose(1_050), createPose(50, 2));
  assert.deepEqual(interpolator.getPose(9_000), createPose(100, 10));
});

test("an early update continues from the displayed pose", () => {
  const interpolator = new PoseInterpolator(createPose(0));
  interpolator.setTarget(createPose(100), 0, 100);
  interpolator.setTarget(createPose(220), 20, 100);
  assert.deepEqual([interpolator.getPose(20).x, interpolator.getPose(70).x], [20, 120]);
});

test("a teleport is not interpolated", () => {
  const interpolator = new PoseInterpolator(createPose(0));
  interpolator.setTarget(createPose(50_000), 0, 100);
  assert.equal(interpolator.getPose(0).x, 50_000);
});

test("prediction clamps each step at the bounds of the world", () => {
  const inputs = [
    { dx: 100, dy: -5, dz: -5, heading: 1 },
    { dx: -30, dy: 7, dz: 0, heading: 2 },
  ];
  assert.deepEqual(predictPose(createPose(WORLD_SIZE - 10), inputs), { x: WORLD_SIZE - 30, y: 7, z: 0, heading: 2 });
});
