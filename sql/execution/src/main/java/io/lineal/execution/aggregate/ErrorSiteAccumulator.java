package io.lineal.execution.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.error.LinealException;
import io.lineal.functions.catalog.Accumulator;
import java.util.function.Supplier;

/** Attributes the errors of an aggregate call to its span of the script. */
record ErrorSiteAccumulator(Accumulator call, ErrorSite site) implements Accumulator {
  @Override
  public void addInput(int groupCount, int[] groupIds, Page arguments) {
    try {
      call.addInput(groupCount, groupIds, arguments);
    } catch (LinealException e) {
      throw e.attributeTo(site);
    }
  }

  @Override
  public void addStates(int groupCount, int[] groupIds, Page states) {
    try {
      call.addStates(groupCount, groupIds, states);
    } catch (LinealException e) {
      throw e.attributeTo(site);
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    return callAtSite(() -> call.convertToStates(arguments));
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    return callAtSite(() -> call.getStates(firstGroup, count));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return callAtSite(() -> call.getResults(firstGroup, count));
  }

  @Override
  public void clear() {
    call.clear();
  }

  @Override
  public long getRetainedBytes() {
    return call.getRetainedBytes();
  }

  private <T> T callAtSite(Supplier<T> action) {
    try {
      return action.get();
    } catch (LinealException e) {
      throw e.attributeTo(site);
    }
  }
}
