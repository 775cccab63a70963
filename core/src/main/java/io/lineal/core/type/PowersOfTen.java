package io.lineal.core.type;

/** The powers of ten that fit in a long. */
public final class PowersOfTen {
  public static final int MAX_EXPONENT = 18;

  private static final long[] POWERS = new long[MAX_EXPONENT + 1];

  static {
    POWERS[0] = 1;
    for (int i = 1; i < POWERS.length; i++) {
      POWERS[i] = POWERS[i - 1] * 10;
    }
  }

  private PowersOfTen() {}

  public static long getPower(int exponent) {
    return POWERS[exponent];
  }
}
