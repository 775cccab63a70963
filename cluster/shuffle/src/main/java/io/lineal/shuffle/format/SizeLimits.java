package io.lineal.shuffle.format;

/**
 * Lets a test take a small shuffle along the paths of a large one: indexes of many blocks that do
 * not stay cached, and inputs that are read in several passes. See journal/shuffle-memory.md.
 */
public final class SizeLimits {
  /** A system property, because the limits belong to a worker and not to a job. */
  public static final String MINIMAL_PROPERTY = "lineal.minimal_shuffle_limits";

  public static final boolean ARE_MINIMAL = Boolean.getBoolean(MINIMAL_PROPERTY);

  private SizeLimits() {}
}
