package io.lineal.execution.window;

/** Numbers the rows that a value function counts: all rows, or those that IGNORE NULLS keeps. */
interface RowNumbering {
  RowNumbering ALL_ROWS =
      new RowNumbering() {
        @Override
        public int countRowsBefore(int row) {
          return row;
        }

        @Override
        public int findRow(int number) {
          return number;
        }
      };

  int countRowsBefore(int row);

  /** Returns the counted row that has {@code number} counted rows before it. */
  int findRow(int number);
}
