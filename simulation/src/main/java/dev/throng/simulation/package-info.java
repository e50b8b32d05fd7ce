/** Seeded whole-cluster simulator. */
package dev.throng.simulation;
