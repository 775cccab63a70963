package io.lineal.benchmarks.reference;

import static io.lineal.benchmarks.reference.Draws.hashLong;
import static io.lineal.benchmarks.reference.Draws.hashString;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of generate_realistic.sql. */
final class RealisticRows implements GeneratedRows {
  private static final int HOT_VISITOR_COUNT = 1000;
  private static final int FIRST_ORDINARY_VISITOR = 1200;
  private static final int CLICKS_PER_ORDER = 20;
  private static final List<String> SOURCES =
      List.of(
          "google&utm_medium=cpc",
          "facebook&utm_medium=paid_social",
          "criteo&utm_medium=display",
          "youtube&utm_medium=preroll",
          "newsletter&utm_medium=email",
          "awin&utm_medium=affiliate");
  private static final List<String> TOKEN_PREFIXES =
      List.of("gclid=Cj0K", "fbclid=IwAR", "dclid=", "wbraid=", "mc_eid=", "irclickid=");
  private static final List<Integer> MIN_TOKEN_LENGTHS = List.of(56, 72, 36, 36, 36, 36);

  private record Campaign(
      int index, long host, int channelIndex, String words, String urlPrefix, String name) {}

  private final long clickCount;
  private final int seed;
  private final boolean hasStringIds;
  private final Draws draws;
  private final List<Campaign> campaigns;

  RealisticRows(long clickCount, int seed, boolean hasStringIds) {
    this.clickCount = clickCount;
    this.seed = seed;
    this.hasStringIds = hasStringIds;
    this.draws = new Draws(seed);
    this.campaigns = IntStream.range(0, 20_000).mapToObj(this::createCampaign).toList();
  }

  @Override
  public long getClickCount() {
    return clickCount;
  }

  @Override
  public int getOrderCount() {
    return Math.toIntExact(clickCount / CLICKS_PER_ORDER);
  }

  @Override
  public long getVisitorCount() {
    return FIRST_ORDINARY_VISITOR + Math.max(clickCount / 4, 2000);
  }

  @Override
  public long getDeliveredClick(long row) {
    long draw = draws.drawBelow(row, 13, 200);
    if (draw < 2) {
      return Math.max(row - 1 - draws.drawBelow(row, 14, 2000), 0);
    }
    return draw < 5 ? draws.drawBelow(row, 14, row + 1) : row;
  }

  @Override
  public boolean isValidClick(long click) {
    return draws.drawBelow(click, 12, 100) >= 3;
  }

  @Override
  public int compareClickIds(long click, long other) {
    return hasStringIds
        ? formatClickId(click).compareTo(formatClickId(other))
        : Long.compare(draws.drawBits(click, 1) >>> 1, draws.drawBits(other, 1) >>> 1);
  }

  @Override
  public long getClickVisitor(long click) {
    long percentile = draws.drawBelow(click, 3, 100);
    if (percentile < 2) {
      return -1;
    }
    if (percentile < 12) {
      return draws.drawZipf(click, 4, HOT_VISITOR_COUNT);
    }
    return percentile < 17
        ? HOT_VISITOR_COUNT + draws.drawZipf(click, 4, FIRST_ORDINARY_VISITOR - HOT_VISITOR_COUNT)
        : drawOrdinaryVisitor(click);
  }

  @Override
  public long getClickMillis(long click) {
    return getLogMillis(click) + draws.drawBelow(click, 11, 90_000);
  }

  @Override
  public long getOrderVisitor(int order) {
    if (draws.drawBelow(order, 21, 100) < 3 || draws.drawBelow(order, 25, 20) < 2) {
      return -1;
    }
    return draws.drawBelow(order, 26, Math.max(getOrderCount(), 48_000)) < 2400
        ? (int) draws.drawBelow(order, 22, FIRST_ORDINARY_VISITOR)
        : drawOrdinaryVisitor((long) order * CLICKS_PER_ORDER);
  }

  @Override
  public long getOrderMillis(int order) {
    return getLogMillis((long) order * CLICKS_PER_ORDER)
        + 60_000L * (1 + draws.drawZipf(order, 23, 20_160));
  }

  @Override
  public long getOrderCents(int order) {
    return 199L + draws.drawZipf(order, 24, 100_000);
  }

  @Override
  public long hashClick(long click) {
    long hash =
        hasStringIds
            ? hashString(formatClickId(click), Draws.HASH_SEED)
            : hashLong(draws.drawBits(click, 1) >>> 1, Draws.HASH_SEED);
    long visitor = getClickVisitor(click);
    if (visitor >= 0) {
      hash =
          hasStringIds
              ? hashString(drawHexDigest("MD5", visitor, 0), hash)
              : hashLong(draws.drawBits(visitor, 0) >>> 1, hash);
    }
    Campaign campaign =
        campaigns.get((int) (20 * Math.pow(1001, draws.drawUniform(click, 5))) - 20);
    if (draws.drawBelow(click, 42, 25) > 0) {
      hash = hashLong(100_000 + draws.drawBelow(campaign.index(), 43, 90_000_000), hash);
    }
    if (draws.drawBelow(click, 44, 100) > 0) {
      hash = hashString(Draws.CHANNELS.get(campaign.channelIndex()), hash);
    }
    hash = hashString(formatUrl(click, campaign), hashString(draws.drawCountry(click), hash));
    if (draws.drawBelow(click, 53, 16) > 0) {
      hash = hashLong(10_000 + 10 * draws.drawBelow(click, 10, 200_000), hash);
    }
    return hashLong(1000 * getClickMillis(click), hash);
  }

  private long getLogMillis(long click) {
    return MONTH_START_MILLIS + (long) (click * ((double) MONTH_MILLIS / clickCount));
  }

  private long drawOrdinaryVisitor(long click) {
    double draw = draws.drawUniform(click, 4);
    return FIRST_ORDINARY_VISITOR
        + (long) (draw * draw * (getVisitorCount() - FIRST_ORDINARY_VISITOR));
  }

  private String formatClickId(long click) {
    return new StringBuilder(drawHexDigest("MD5", click, 1))
        .insert(20, '-')
        .insert(16, '-')
        .insert(12, '-')
        .insert(8, '-')
        .toString();
  }

  private Campaign createCampaign(int index) {
    long host = draws.drawBelow(index, 30, 4000);
    String urlPrefix =
        "https://"
            + draws.drawElement(host, 32, "www.", "www.", "shop.", "")
            + translateDigits(drawHexDigest("MD5", host, 33), "etaoinsrhldcumpb")
                .substring(0, 5 + (int) draws.drawBelow(host, 34, 12))
            + draws.drawElement(host, 35, ".com/", ".com/", ".de/", ".co.uk/", ".io/")
            + draws.drawElement(
                host,
                36,
                "products/",
                "en-us/store/p/",
                "lp/",
                "blog/2026/",
                "c/%D0%BA%D0%B0%D1%82/");
    String name =
        translateDigits(drawHexDigest("MD5", index, 38), "etaoinsrhldcum__")
            .substring(0, 8 + (int) draws.drawBelow(index, 39, 20));
    String words = translateDigits(drawHexDigest("SHA-256", host, 29), "etaoinsrhldcum--");
    return new Campaign(index, host, draws.drawZipf(index, 31, 6), words, urlPrefix, name);
  }

  private @Nullable String formatUrl(long click, Campaign campaign) {
    if (draws.drawBelow(click, 45, 300) == 0) {
      return null;
    }
    long pageHash =
        draws.drawBits(campaign.host() * 10_000 + 1 + draws.drawZipf(click, 8, 5000), 40);
    long adHash = draws.drawBits(campaign.index() * 1000L + 1 + draws.drawZipf(click, 15, 600), 41);
    int channel = campaign.channelIndex();
    StringJoiner query = new StringJoiner("&");
    if (draws.drawBelow(campaign.host(), 37, 8) > 0) {
      query.add("utm_source=" + SOURCES.get(channel) + "&utm_campaign=" + campaign.name());
    }
    if (channel == 0) {
      int start = Math.floorMod(adHash, 47);
      query.add("utm_term=" + campaign.words().substring(start, start + 16));
    }
    if (draws.drawBelow(campaign.index(), 46, 2) == 0) {
      query.add("creative=" + Math.floorMod(adHash, 1_000_000_000_000L) + "&device=m");
    }
    if (draws.drawBelow(click, 47, 100) < 60) {
      String token =
          Base64.getUrlEncoder().encodeToString(drawDigest("SHA-384", click, 16))
              + drawHexDigest("MD5", click, 17);
      int length = MIN_TOKEN_LENGTHS.get(channel) + (int) draws.drawBelow(click, 48, 24);
      query.add(TOKEN_PREFIXES.get(channel) + token.substring(0, length));
    }
    if (draws.drawBelow(click, 49, 25) == 0) {
      query.add(
          "redirect=https%3A%2F%2Flogin.example%2Fcallback%3Fstate%3D"
              + drawHexDigest("SHA-512", click, 18)
                  .substring(0, 20 + (int) draws.drawBelow(click, 50, 108)));
    }
    int start = Math.floorMod(pageHash, 31);
    return campaign.urlPrefix()
        + campaign.words().substring(start, start + 8 + Math.floorMod(pageHash, 25))
        + "/"
        + Math.floorMod(pageHash, 99_999_989)
        + "?"
        + query;
  }

  private static String translateDigits(String hexDigits, String letters) {
    StringBuilder text = new StringBuilder();
    hexDigits.chars().forEach(digit -> text.append(letters.charAt(HexFormat.fromHexDigit(digit))));
    return text.toString();
  }

  private String drawHexDigest(String algorithm, long index, int stream) {
    return HexFormat.of().formatHex(drawDigest(algorithm, index, stream));
  }

  private byte[] drawDigest(String algorithm, long index, int stream) {
    try {
      return MessageDigest.getInstance(algorithm)
          .digest((index + "/" + stream + "/" + seed).getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
