/** Scenarios, bots, history checker, fault injection and local cluster launcher. */
package dev.throng.loadtest;
