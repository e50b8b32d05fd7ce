/** The scenario format, its scaling, and the plan that every bot process derives from it. */
package dev.throng.loadtest.scenario;
