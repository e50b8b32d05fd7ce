/**
 * Brings a stored world of formats 2 to 5 to the current format. The {@code Legacy} classes replay old entries exactly as their
 * releases did, and must never change their results. {@link dev.throng.world.migration.LegacyShard} converts the state at a shard's
 * first entry of the current format. See docs/formats.md.
 */
package dev.throng.world.migration;
