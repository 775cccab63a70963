/** Segment format, writer, server, reader. */
package io.lineal.shuffle;
