/**
 * Records what bots send and receive. Checks that need only one process run inline, in the {@code *Audit} classes; the
 * history holds their findings and compact evidence for the checks across clients.
 */
package dev.throng.loadtest.history;
