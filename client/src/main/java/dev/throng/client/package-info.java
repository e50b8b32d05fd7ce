/** Java client library. */
package dev.throng.client;
