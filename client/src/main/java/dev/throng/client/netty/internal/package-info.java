/** The TLS and WebSocket I/O that the client and the gateway share. It is not part of the library's API. */
package dev.throng.client.netty.internal;
