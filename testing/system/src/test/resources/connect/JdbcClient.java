import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;

/** Prints what Spark's JDBC driver returns. */
public class JdbcClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + System.getenv("SPARK_REMOTE"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("CREATE NAMESPACE store");
      statement.executeUpdate("USE store");
      statement.executeUpdate("CREATE TABLE items (id BIGINT, name STRING, price DECIMAL(5, 2), day DATE)");
      statement.executeUpdate("INSERT INTO items VALUES (1, 'a', 1.5, DATE '2026-01-02'), (2, NULL, NULL, NULL)");
      ResultSet items = statement.executeQuery("SELECT * FROM items ORDER BY id");
      ResultSetMetaData columns = items.getMetaData();
      StringJoiner header = new StringJoiner(", ");
      for (int index = 1; index <= columns.getColumnCount(); index++) {
        header.add(columns.getColumnName(index) + " " + columns.getColumnTypeName(index));
      }
      System.out.println(header);
      while (items.next()) {
        System.out.println(
            items.getLong(1) + " " + items.getString(2) + " " + items.getBigDecimal(3) + " " + items.getDate(4));
      }
      items.close();
      ResultSet ids = statement.executeQuery("SELECT id FROM range(300000) ORDER BY id");
      long rowCount = 0;
      while (ids.next() && ids.getLong(1) == rowCount) {
        rowCount++;
      }
      ids.close();
      System.out.println("rows " + rowCount);
      printColumn("catalog", connection.getMetaData().getCatalogs(), "TABLE_CAT");
      printColumn("table", connection.getMetaData().getTables(null, null, "item%", null), "TABLE_NAME");
      printColumn("column", connection.getMetaData().getColumns(null, null, "items", null), "COLUMN_NAME");
      for (String sql : new String[] {"SELECT * FROM missing", "SELEC 1", "SELECT 1 / 0", "SELECT int('x')",
          "SELECT (SELECT id FROM range(2))", "SELECT raise_error('x')", "SET spark.lineal.scan.tasks=x"}) {
        try {
          statement.executeQuery(sql).next();
        } catch (Exception e) {
          System.out.println("error " + e.getMessage().split(" ")[0]);
        }
      }
    }
  }

  private static void printColumn(String label, ResultSet rows, String columnName) throws SQLException {
    while (rows.next()) {
      System.out.println(label + " " + rows.getString(columnName));
    }
    rows.close();
  }
}
