package io.lineal.testing.faults.workload;

/**
 * Scripts that append a job's rows to a table, and also replace a random part of earlier jobs' rows
 * by copies that differ only in {@code salt}. A row is lost or repeated if the statement sees two
 * draws, if a rewritten file stays, or if the commit ignores a concurrent one.
 */
final class RowChangeScripts {
  static final String REFERENCE_QUERY =
      "SELECT DISTINCT click_id, click_id % 3 AS click_group FROM clicks WHERE campaign_id % 8 = 0";

  /** Takes the table's name and the job's marker. Group 2 has files that are never rewritten. */
  private static final String PREFIX =
      """
      CREATE TABLE IF NOT EXISTS %1$s (job_marker BIGINT, click_id BIGINT, click_group BIGINT, salt BIGINT, attempt_tag BIGINT)
      PARTITIONED BY (click_group);
      CREATE TEMPORARY VIEW drawn AS
      SELECT %2$dL AS job_marker, click_id, click_id %% 3 AS click_group, FLOOR(RAND() * 4) AS salt, STAGE_ATTEMPT_ID() AS attempt_tag
      FROM (SELECT DISTINCT click_id FROM clicks WHERE campaign_id %% 8 = 0) c WHERE DELAY_ROW(20 * click_id);
      """;

  /** A row is updated if its draw is 1, and deleted and inserted again if it is 0. */
  static final String MERGE =
      PREFIX
          + """
          WITH picked AS (
            SELECT job_marker, click_id, click_group, FLOOR(RAND() * 8) AS salt, attempt_tag
            FROM %1$s WHERE click_group < 2 AND job_marker > %2$d - 50)
          MERGE INTO %1$s t USING (
            SELECT *, click_id AS match_id FROM picked WHERE salt < 2
            UNION ALL SELECT *, NULL FROM picked WHERE salt = 0
            UNION ALL SELECT *, NULL FROM drawn) s
          ON t.job_marker = s.job_marker AND t.click_id = s.match_id
          WHEN MATCHED AND s.salt = 0 THEN DELETE
          WHEN MATCHED AND DELAY_ROW(t.click_id) THEN UPDATE SET salt = s.salt
          WHEN NOT MATCHED AND DELAY_ROW(10 * s.click_id) THEN INSERT *;""";

  /** The copies have a salt that no other job writes, by which DELETE spares them. */
  static final String DELETE =
      PREFIX
          + """
          INSERT INTO %1$s
          SELECT job_marker, click_id, click_group, -%2$d - 1, attempt_tag FROM %1$s
          WHERE click_group < 2 AND click_id IN (SELECT click_id FROM drawn WHERE salt = 0);
          DELETE FROM %1$s
          WHERE click_group < 2 AND click_id IN (SELECT click_id FROM drawn WHERE salt = 0) AND salt <> -%2$d - 1;
          INSERT INTO %1$s SELECT * FROM drawn WHERE DELAY_ROW(10 * click_id);""";

  private RowChangeScripts() {}
}
