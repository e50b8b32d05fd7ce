package dev.throng.world.entity;

import dev.throng.protocol.settings.RulesVersion;

/** The state of an avatar or shared object, with the {@link dev.throng.rules.GameRules#getStateVersion} of the rules that wrote it. */
public record VersionedState(byte[] bytes, int version) {
    public boolean isReadableBy(RulesVersion rules) {
        return bytes.length == 0 || version == rules.stateVersion();
    }
}
