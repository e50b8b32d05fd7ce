/** Region streams, mirror, views and sessions. */
package dev.throng.gateway;
