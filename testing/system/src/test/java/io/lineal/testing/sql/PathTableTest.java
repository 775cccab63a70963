package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the scripts, {@code $D} is the directory of the files. */
class PathTableTest {
  private static LinealWarehouse warehouse;
  private static Path inputDirectory;

  @BeforeAll
  static void openWarehouse(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(Files.createDirectory(directory.resolve("warehouse")));
    inputDirectory = Files.createDirectory(directory.resolve("input"));
    Files.writeString(inputDirectory.resolve("a,b.log"), "n,s\n08,x\n");
    Files.writeString(inputDirectory.resolve("bad.csv"), "p;q\n1;x\ntwo;y\n");
    Files.writeString(inputDirectory.resolve("bad.json"), "{\"n\":1.5}\n{\"n\":\n");
    writeFile("inbox/today.csv", "1\n\n");
    writeFile("inbox/processed/yesterday.csv", "2\n");
    writeFile("inbox/_late/a.csv", "4\n");
    writeFile("inbox/_temporary/a.csv", "5\n");
    writeFile("keys/a.json", "{\"id\":1,\"ip\":2}\n");
    writeFile("keys/b.json", "{\"id\":1,\"ip\":2,\"rare\":3}\n");
    writeFile("keys/c.json", "{\"id\":1,\"ip\":2}\n");
    writeFile("nested/hour/a.csv", "3\n");
    writeFile("days/day=1/a.csv", "1,x\n");
    writeFile("days/day=2/a.csv", "2,y\n");
    writeFile("versions/version=1.1/a.csv", "1\n");
    writeFile("versions/version=1.10/a.csv", "2\n");
    writeFile("swapped/a.csv", "id,name\n1,longer\n");
    writeFile("swapped/b.csv", "name,id\ny,2\n");
    writeFile("appended/a.csv", "id,name\n1,the largest file\n");
    writeFile("appended/b.csv", "id,name,extra\n2,b,x\n");
    writeFile("appended/c.csv", "id\n3\n");
    writeFile("years/year=1/month=1/a.csv", "1\n");
    writeFile("years/year=2/month=1/a.csv", "2\n");
    writeFile("indented.json", "{\n  \"id\": 1\n}\n");
    writeFile("map.json", "{\"m\":{\"k\":1,\"k\":2}}\n");
    writeFile("separators.csv", "a;b\n1.234;2,5\n");
    writeFile("quotes.csv", "1,\"Best deal\n2,plain\n3,TV 55\"\n");
    writeFile("serial.csv", "46053\n");
    writeFile("commas.csv", "1;12,500\n");
    warehouse.runJob(
        "INSERT OVERWRITE DIRECTORY '%s/export' USING parquet SELECT 7 n"
            .formatted(inputDirectory));
  }

  private static void writeFile(String name, String text) throws IOException {
    Path file = inputDirectory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '^',
      textBlock =
          """
      SELECT p.n FROM parquet.`file:$D/export` p ==> [7]
      SELECT _c0, _c1 FROM csv.`$D/a,b.log` ==> [08|x, n|s]
      SELECT n FROM CSV.`$D/a,b.log?header=true` ==> [08]
      SELECT value FROM text.`$D/*.log` ==> [08,x, n,s]
      SELECT from_json(value, 'n DOUBLE').n FROM text.`$D/bad.json` ==> [1.5, null]
      CREATE TEMPORARY VIEW v USING parquet OPTIONS (path '$D/export'); TABLE v ==> [7]
      CREATE TEMP VIEW v (n DECIMAL(3,1), _corrupt_record STRING) USING json OPTIONS (path '$D/bad.json', mode 'PERMISSIVE'); TABLE v ==> [1.5|null, null|{"n":]
      CREATE TEMP VIEW v (a INT, bad STRING, b STRING) USING csv OPTIONS (path '$D/bad.csv', header true, sep ';', mode = 'PERMISSIVE', columnNameOfCorruptRecord 'bad'); TABLE v ==> [1|null|x, null|two;y|y]
      CREATE OR REPLACE TEMP VIEW v (a INT, b STRING) USING csv OPTIONS (path '$D/bad.csv', header true, sep ';', mode 'DROPMALFORMED'); SELECT b FROM v ==> [x]
      TABLE csv.`$D/inbox` ==> [1]
      TABLE csv.`$D/inbox?partitions=ignore` ==> [1, 2]
      TABLE csv.`$D/inbox/*` ==> [1, 2, 4]
      SELECT sum(id) FROM json.`$D/keys?sample_files=2` ==> [3]
      SELECT * EXCEPT (id) FROM (SELECT id, count(*) FROM json.`$D/keys?sample_files=2` GROUP BY id) ==> [3]
      SELECT count(*) FROM (SELECT * EXCEPT (ip) FROM json.`$D/keys?sample_files=2`) ==> [3]
      SELECT id FROM csv.`$D/appended?header=true` ==> [1, 2, 3]
      SELECT id FROM csv.`$D/appended?header=true&mode=DROPMALFORMED` ==> [1, 2, 3]
      TABLE csv.`$D/appended?header=true&mode=DROPMALFORMED` ==> [1|the largest file]
      CREATE TEMP VIEW v USING csv OPTIONS (path '$D/separators.csv', header true, sep ';', inferSchema true); TABLE v ==> [1.234|2,5]
      TABLE csv.`$D/separators.csv?header=true&delimiter=;&schema=b STRING, a DOUBLE` ==> [2,5|1.234]
      TABLE csv.`$D/commas.csv?delimiter=;&decimal_separator=,&schema=a INT, b DECIMAL(5,2)` ==> [1|12.50]
      TABLE csv.`$D/years/*` ==> [1|1|1, 2|2|1]
      TABLE csv.`$D/years/year=2*` ==> [2|1]
      CREATE TEMP VIEW v USING json OPTIONS (path '$D/indented.json', multiLine true); TABLE v ==> [1]
      CREATE TEMP VIEW v (m MAP<STRING, INT>) USING json OPTIONS (path '$D/map.json', mode 'DROPMALFORMED'); SELECT m.k, size(m) FROM v ==> [1|2]
      TABLE csv.`$D/days/day=*` ==> [1|x, 2|y]
      TABLE csv.`$D/days/day=*?base_path=$D/days` ==> [1|x|1, 2|y|2]
      TABLE csv.`$D/versions` ==> [1|1.1, 2|1.10]
      TABLE csv.`$D/swapped?header=true&conventions=lineal` ==> [1|longer, 2|y]
      SELECT _c0 FROM csv.`$D/quotes.csv?multi_line=true` ==> [1]
      TABLE csv.`$D/days?conventions=lineal&mode=DROPMALFORMED&schema=id INT, name STRING, day INT` ==> [1|x|1, 2|y|2]
      CREATE TEMP VIEW v (day INT, id INT, name STRING) USING csv OPTIONS (path '$D/days', mode 'DROPMALFORMED'); TABLE v ==> [1|x|1, 2|y|2]
      CREATE TEMP VIEW v (a, b) AS SELECT 1, 2; SELECT b FROM v ==> [2]
      """)
  void filesAreReadWithSparksDefaults(String script, String expected) {
    assertThat(warehouse.readRows(script.replace("$D", inputDirectory.toString())))
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '^',
      textBlock =
          """
      TABLE json.`$D/bad.json` ==> Malformed input
      TABLE json.`$D/missing` ==> no data file
      TABLE json.`input/bad.json` ==> is relative
      TABLE orc.`$D/export` ==> unsupported format
      SELECT * EXCEPT (ip) FROM (TABLE json.`$D/keys?sample_files=2`) ==> 'rare' is not in the schema
      TABLE csv.`$D/appended?header=true` ==> set conventions=lineal
      TABLE json.`$D/map.json?schema=m MAP<STRING, INT>` ==> is a duplicate
      CREATE TEMP VIEW v (a DOUBLE, b DECIMAL(5,2)) USING csv OPTIONS (path '$D/separators.csv', header true, sep ';'); TABLE v ==> not a valid DECIMAL
      TABLE csv.`$D/serial.csv?schema=day DATE` ==> not a valid DATE
      TABLE csv.`$D/nested` ==> subdirectories that are no partitions
      TABLE csv.`$D/inbox/**/*.csv` ==> matches one level
      TABLE csv.`$D/swapped?header=true` ==> at another index
      TABLE csv.`$D/quotes.csv` ==> multi_line=true
      CREATE TEMP VIEW v (id INT, weight DOUBLE) USING csv OPTIONS (path '$D/commas.csv', sep ';'); TABLE v ==> more than one reading
      CREATE TEMP VIEW v USING json; TABLE v ==> needs OPTIONS (path
      CREATE TEMP VIEW v USING jdbc OPTIONS (url 'x'); TABLE v ==> jdbc is not supported
      CREATE TEMP VIEW v USING csv OPTIONS (path '$D/bad.csv', heder true); TABLE v ==> Unknown option 'heder'
      CREATE TEMP VIEW v USING csv OPTIONS (path '$D/bad.csv', multiLine true, mode 'PERMISSIVE'); TABLE v ==> multiLine
      CREATE TEMP VIEW v (a INT USING csv; TABLE v ==> not closed
      """)
  void invalidUseIsRefused(String script, String message) {
    assertThatThrownBy(() -> warehouse.runJob(script.replace("$D", inputDirectory.toString())))
        .hasMessageContaining(message);
  }
}
