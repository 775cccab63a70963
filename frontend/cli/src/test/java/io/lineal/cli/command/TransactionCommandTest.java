package io.lineal.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.table.maintenance.TableTransactions.Description;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionCommandTest {
  @ParameterizedTest
  @CsvSource({"COMMITTED, true", "ABANDONED, false", "ABORTED, false"})
  void onlyTheCommandThatMatchesTheOutcomeSucceeds(String state, boolean isForced) {
    Description transaction = new Description("id", state, List.of("a", "b"), List.of(), "", "");

    assertThat(TransactionCommand.checkState(transaction, isForced)).containsExactly(transaction);
    assertThatThrownBy(() -> TransactionCommand.checkState(transaction, !isForced))
        .hasMessageContaining("is " + state + " instead");
  }
}
