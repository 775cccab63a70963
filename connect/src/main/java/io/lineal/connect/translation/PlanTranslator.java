package io.lineal.connect.translation;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;

/** Converts the plans of one request to SQL. */
public record PlanTranslator(QueryRunner runner) {
  public String translateRelation(Relation relation) {
    if (!relation.hasSql()) {
      throw createRefusal("The relation " + relation.getRelTypeCase());
    }
    SQL sql = relation.getSql();
    if (!sql.equals(SQL.newBuilder().setQuery(sql.getQuery()).build())) {
      throw createRefusal("A statement with arguments");
    }
    return sql.getQuery();
  }

  public String translateCommand(Command command) {
    throw createRefusal("The command " + command.getCommandTypeCase());
  }

  public DataType parseDdl(String text) {
    throw createRefusal("The schema string '" + text + "'");
  }

  private static LinealException createRefusal(String subject) {
    return new LinealException(ErrorCode.SQL_UNSUPPORTED, subject + " is not supported");
  }
}
