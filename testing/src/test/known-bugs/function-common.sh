# Compiles the Java files of the scratch directory, and compares Rules.getValue in plain Java and in a query.
checkout=$(realpath "$1")
java_directory=$(dirname "$("$checkout/bin/tools" java)")
scratch_directory=$(mktemp -d) && cd "$scratch_directory" || exit 2
trap 'rm -rf "$scratch_directory"' EXIT
mkdir -p classes/META-INF/services

compare_expression() {
  echo "public class Rules {
    @io.lineal.functions.user.UserFunction(name = \"get_value\")
    public static String getValue(String text) { return $1; }
    public static void main(String[] arguments) { System.out.println(getValue(\"a\")); }
  }" >Rules.java
  "$java_directory/javac" -proc:none -cp "$checkout/dist/lib/*" -d classes ./*.java || exit 2
  "$java_directory/jar" cf user.jar -C classes . || exit 2
  expected=$("$java_directory/java" -cp user.jar Rules) || exit 2
  actual=$("$checkout/bin/lineal" query "SELECT get_value('a') AS v" --jar user.jar --format csv) || exit 2
  echo "expected: $expected; actual: $actual"
  [[ $actual == *"$expected"* ]]
}
