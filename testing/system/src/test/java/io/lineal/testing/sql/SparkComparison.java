package io.lineal.testing.sql;

import io.lineal.testing.sql.EngineResult.Kind;

/** The results of one query or expression in both engines. */
record SparkComparison(String sql, String timeZone, EngineResult lineal, EngineResult spark) {
  enum Verdict {
    /** The same types and rows, or an error in both engines. */
    EQUAL,
    /** Lineal rejects the SQL before the job starts. */
    REFUSED,
    /** Lineal fails while it runs, where Spark has a result. */
    FALSE_ERROR,
    /** Lineal has a result for SQL that Spark's analysis rejects. */
    ACCEPTED,
    /** Other types or rows, a result where Spark fails, or an internal error. */
    DIFFERENT
  }

  Verdict getVerdict() {
    return switch (lineal.kind()) {
      case REFUSED -> Verdict.REFUSED;
      case CRASHED -> Verdict.DIFFERENT;
      case FAILED -> spark.kind() == Kind.ROWS ? Verdict.FALSE_ERROR : Verdict.EQUAL;
      case ROWS ->
          lineal.equals(spark)
              ? Verdict.EQUAL
              : spark.kind() == Kind.REFUSED ? Verdict.ACCEPTED : Verdict.DIFFERENT;
    };
  }

  boolean isEqualOrRefused() {
    return getVerdict() == Verdict.EQUAL || getVerdict() == Verdict.REFUSED;
  }

  @Override
  public String toString() {
    return "%s %s | Lineal: %s | Spark: %s | %s"
        .formatted(getVerdict(), sql, lineal.text(), spark.text(), timeZone);
  }
}
