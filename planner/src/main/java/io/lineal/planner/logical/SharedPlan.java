package io.lineal.planner.logical;

/**
 * A relation that is evaluated once, however many {@link SharedRead} nodes refer to it (F38). The
 * optimizer replaces its plan in place. Instances are compared by identity.
 */
public final class SharedPlan {
  private final String name;
  private LogicalNode plan;

  public SharedPlan(String name, LogicalNode plan) {
    this.name = name;
    this.plan = plan;
  }

  public String getName() {
    return name;
  }

  public LogicalNode getPlan() {
    return plan;
  }

  public void setPlan(LogicalNode plan) {
    this.plan = plan;
  }

  @Override
  public String toString() {
    return name;
  }
}
