package dev.throng.loadtest.history;

import java.io.IOException;
import java.io.InputStream;

/** One recorded history, which can be read any number of times. */
public interface HistorySource {
    String getName();

    InputStream openStream() throws IOException;
}
