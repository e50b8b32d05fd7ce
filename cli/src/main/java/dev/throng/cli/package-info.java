/** The throng command. */
package dev.throng.cli;
