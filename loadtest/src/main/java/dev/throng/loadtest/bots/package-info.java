/** Deterministic, I/O-free bots that play a scenario through the public client API. */
package dev.throng.loadtest.bots;
