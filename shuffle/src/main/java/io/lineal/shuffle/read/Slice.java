package io.lineal.shuffle.read;

import io.lineal.shuffle.memory.ByteRange;
import java.util.List;

/** The fetched pages of one run, and the chunks of the run's header. */
record Slice(ByteRange[] headerChunks, List<Extent> extents) {}
