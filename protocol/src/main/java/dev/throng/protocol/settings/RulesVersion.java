package dev.throng.protocol.settings;

/**
 * One rules jar.
 *
 * @param rulesId the start of its SHA-256, or 0 for no jar
 * @param stateVersion the layout of the states that it reads and writes
 */
public record RulesVersion(long rulesId, int stateVersion) {
    public static final RulesVersion NONE = new RulesVersion(0, 0);
}
