package io.lineal.shuffle.transport.network;

/** The first byte of each element of a response. None is zero, so zero-filled data is invalid. */
final class ResponseTag {
  /** Followed by the slice's row count and its header frame. */
  static final int SLICE = 1;

  /** Followed by whole page frames. */
  static final int PAGES = 2;

  static final int SEGMENT_END = 3;

  /** The server has no intact copy; the elements already sent for the segment are void. */
  static final int SEGMENT_DAMAGED = 4;

  /** Followed by the file's length and bytes. */
  static final int FILE = 5;

  /** The server is itself still downloading the segment. */
  static final int PENDING = 6;

  /** Replaces the whole response, and is followed by the address of a peer to ask. */
  static final int REDIRECT = 7;

  private ResponseTag() {}
}
