/** Entities, handoff, home shards, split tree, planner and clock. */
package dev.throng.world;
