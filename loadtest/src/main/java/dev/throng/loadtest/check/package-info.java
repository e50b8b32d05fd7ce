/** Judges recorded histories against the promises and writes the report. It shares no logic with the servers. */
package dev.throng.loadtest.check;
