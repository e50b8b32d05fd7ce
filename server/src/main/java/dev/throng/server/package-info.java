/** Sockets, disks, ZooKeeper, configuration, metrics and admin API. */
package dev.throng.server;
