package dev.throng.loadtest.scenario;

/** An invalid scenario. The message names the path of the field, such as {@code populations[0].spawn.x}. */
public final class ScenarioException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ScenarioException(String path, String problem) {
        super(path + ": " + problem);
    }
}
