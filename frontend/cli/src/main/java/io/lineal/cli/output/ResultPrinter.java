package io.lineal.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lineal.cli.process.TerminalText;
import io.lineal.cli.process.Termination;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.ResultJson;
import io.lineal.core.Serialization;
import io.lineal.core.column.JavaValues;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.task.Cancellation;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.parser.ScriptSettings;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a query to standard output as UTF-8. */
public final class ResultPrinter {
  // A table is aligned in blocks, which end at any of these limits to bound its memory.
  private static final int TABLE_BLOCK_ROW_COUNT = 10_000;
  private static final int TABLE_BLOCK_CELL_COUNT = 100_000;
  private static final int TABLE_BLOCK_CHARACTER_COUNT = 4_000_000;

  private static final int UNINTERRUPTED_ROW_COUNT = 100;

  private static final Pattern CSV_SPECIAL_CHARACTER = Pattern.compile("[\",\r\n]|^\\s|\\s$|^$");

  private final JobService service;
  private final String jobId;
  private final List<Field> schema;
  private final List<ValueFormatter> formatters;
  private final PrintWriter output =
      new PrintWriter(
          new BufferedWriter(
              new OutputStreamWriter(
                  new BufferedOutputStream(new AbandonableOutput(), 1 << 16),
                  StandardCharsets.UTF_8)));

  private ResultPrinter(JobService service, String jobId, List<Field> schema, ZoneId timeZone) {
    this.service = service;
    this.jobId = jobId;
    this.schema = schema;
    this.formatters =
        schema.stream()
            .map(field -> ValueFormatter.createWithHexBinary(field.type(), timeZone))
            .toList();
  }

  /** Prints nothing unless the job succeeded and ended with a query. */
  public static void printResult(
      JobService service, JobRequest request, JobStatus status, ResultFormat format)
      throws IOException {
    List<Field> schema = status.resultSchema();
    if (schema == null || status.state() != JobState.SUCCEEDED) {
      return;
    }
    ResultPrinter printer =
        new ResultPrinter(
            service,
            status.jobId(),
            schema,
            ScriptSettings.applyTimeZone(
                    request.sql(), request.parameters(), new Settings(request.settings()))
                .getValue(SqlSettings.TIME_ZONE));
    switch (format) {
      case TABLE -> printer.printTable();
      case CSV -> printer.printCsv();
      case JSON -> printer.printJson();
    }
    printer.output.flush();
  }

  /**
   * A signal or a closed pipe ends the output. A short result survives a signal that raced with the
   * job's end.
   */
  private void readRows(Consumer<List<@Nullable Object>> consumer) {
    AtomicLong rowCount = new AtomicLong();
    service.readResult(
        jobId,
        0,
        row -> {
          if (rowCount.incrementAndGet() > UNINTERRUPTED_ROW_COUNT && Termination.isSignalled()) {
            throw AbandonableOutput.createCancellation();
          }
          if (rowCount.get() % UNINTERRUPTED_ROW_COUNT == 0) {
            TerminalText.checkOutput();
            Cancellation.checkCancelled();
          }
          consumer.accept(row);
        });
  }

  private void printTable() {
    List<String> header = schema.stream().map(Field::name).toList();
    List<List<String>> block = new ArrayList<>(List.of(header));
    int maxRowCount =
        Math.clamp(TABLE_BLOCK_CELL_COUNT / Math.max(header.size(), 1), 1, TABLE_BLOCK_ROW_COUNT);
    AtomicLong characterCount = new AtomicLong();
    readRows(
        row -> {
          if (block.size() > maxRowCount || characterCount.get() > TABLE_BLOCK_CHARACTER_COUNT) {
            output.print(TerminalText.formatTable(block));
            block.subList(1, block.size()).clear();
            characterCount.set(0);
          }
          block.add(
              IntStream.range(0, row.size())
                  .mapToObj(column -> row.get(column) == null ? "NULL" : formatValue(row, column))
                  .toList());
          block.getLast().forEach(cell -> characterCount.addAndGet(cell.length()));
        });
    output.print(TerminalText.formatTable(block));
  }

  /** NULL is an empty field, and the empty string is quoted. */
  private void printCsv() {
    output.println(
        schema.stream().map(field -> quoteCsvField(field.name())).collect(Collectors.joining(",")));
    readRows(
        row ->
            output.println(
                IntStream.range(0, row.size())
                    .mapToObj(
                        column ->
                            row.get(column) == null ? "" : quoteCsvField(formatValue(row, column)))
                    .collect(Collectors.joining(","))));
  }

  /** Prints an array with one object per row. */
  private void printJson() throws IOException {
    JsonKeys keys = JsonKeys.createKeys(DataType.createStruct(schema));
    try (JsonGenerator generator =
        Serialization.JSON
            .createGenerator(output)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)) {
      generator.writeStartArray();
      readRows(
          row -> {
            try {
              writeJsonValue(generator, keys, row);
              generator.writeRaw('\n');
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      generator.writeEndArray();
    }
    output.println();
  }

  private static void writeJsonValue(JsonGenerator generator, JsonKeys keys, @Nullable Object value)
      throws IOException {
    if (value instanceof List<?> fields && keys.isStruct()) {
      generator.writeStartObject();
      for (int i = 0; i < fields.size(); i++) {
        generator.writeFieldName(keys.names().get(i));
        writeJsonValue(generator, keys.children().get(i), fields.get(i));
      }
      generator.writeEndObject();
    } else if (value instanceof List<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        writeJsonValue(generator, keys.children().getFirst(), element);
      }
      generator.writeEndArray();
    } else if (value instanceof BigDecimal number) {
      generator.writeNumber(number.toPlainString());
    } else {
      ResultJson.writeValue(generator, value);
    }
  }

  private String formatValue(List<@Nullable Object> row, int column) {
    return switch (Objects.requireNonNull(row.get(column))) {
      case String text -> text;
      default ->
          formatters
              .get(column)
              .formatValue(
                  JavaValues.createColumn(
                      schema.get(column).type(), row.subList(column, column + 1)),
                  0);
    };
  }

  private static String quoteCsvField(String text) {
    return CSV_SPECIAL_CHARACTER.matcher(text).find()
        ? '"' + text.replace("\"", "\"\"") + '"'
        : text;
  }
}
