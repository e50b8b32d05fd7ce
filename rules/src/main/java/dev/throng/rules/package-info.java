/** Public API for a studio's game rules. */
package dev.throng.rules;
