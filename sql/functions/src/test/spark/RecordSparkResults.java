import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Evaluates expressions.txt on Spark and writes results.txt, one line per template. Run it from the
 * repository root: {@code java -cp "$SPARK_HOME/jars/*" sql/functions/src/test/spark/RecordSparkResults.java}
 */
public final class RecordSparkResults {
  private static final Path DIRECTORY = Path.of("sql/functions/src/test/resources/spark");

  public static void main(String[] arguments) throws Exception {
    SparkSession spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.session.timeZone", "America/Los_Angeles")
            .getOrCreate();
    spark.sparkContext().setLogLevel("OFF");
    List<String> lines =
        Files.readAllLines(DIRECTORY.resolve("expressions.txt")).parallelStream()
            .filter(template -> !template.startsWith("#"))
            .map(
                template ->
                    expandTemplate(template).stream()
                        .map(expression -> evaluateExpression(spark, expression))
                        .collect(Collectors.joining("\t")))
            .toList();
    Files.write(DIRECTORY.resolve("results.txt"), lines);
    spark.stop();
  }

  private static List<String> expandTemplate(String template) {
    int start = template.indexOf('\u00ab');
    if (start < 0) {
      return List.of(template);
    }
    int end = template.indexOf('\u00bb');
    List<String> expressions = new ArrayList<>();
    for (String choice : template.substring(start + 1, end).split("\u00a6", -1)) {
      expressions.addAll(
          expandTemplate(template.substring(0, start) + choice + template.substring(end + 1)));
    }
    return expressions;
  }

  private static String evaluateExpression(SparkSession spark, String expression) {
    SparkSession.setActiveSession(spark);
    String[] parts = expression.split(" FROM ", 2);
    String source = parts.length == 1 ? "VALUES (0)" : "(SELECT explode(" + parts[1] + ") x)";
    try {
      Dataset<Row> result = spark.sql("SELECT " + parts[0] + " AS v FROM " + source);
      Object text = result.selectExpr("CAST(v AS STRING)").collectAsList().get(0).get(0);
      String type = result.schema().fields()[0].dataType().catalogString();
      return type + "=" + (text == null ? "NULL" : text.toString().replace("\n", "\\n"));
    } catch (Exception e) {
      return "ERROR";
    }
  }
}
