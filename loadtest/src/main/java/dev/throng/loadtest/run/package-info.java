/** Runs scenarios on real processes: bot processes, fault injection, status sampling and reports. */
package dev.throng.loadtest.run;
