package io.lineal.rpc;

/** The first message on a control connection; a standby sends it when it becomes the leader. */
public record LeaderAnnouncement(long epoch) {}
