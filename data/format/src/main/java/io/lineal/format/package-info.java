/** Parquet, CSV and JSON Lines files. */
package io.lineal.format;
