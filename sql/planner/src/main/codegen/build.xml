<?xml version="1.0" encoding="UTF-8"?>
<!-- Generates the parser from the grammar template in Calcite's jar and the files in this directory. -->
<project default="generate-parser">
  <property name="work.directory" value="${project.build.directory}/codegen"/>
  <property name="package.directory" value="${parser.directory}/io/lineal/planner/parser"/>
  <uptodate property="parser.current" targetfile="${package.directory}/SparkGrammar.java">
    <srcfiles dir="${basedir}" includes="pom.xml,src/main/codegen/*"/>
  </uptodate>

  <target name="generate-parser" unless="parser.current">
    <delete dir="${package.directory}"/>
    <unzip src="${org.apache.calcite:calcite-core:jar}" dest="${project.build.directory}" overwrite="true">
      <patternset includes="codegen/**"/>
    </unzip>
    <copy todir="${work.directory}/includes" overwrite="true">
      <fileset dir="src/main/codegen" includes="*.ftl"/>
    </copy>
    <copy file="src/main/codegen/config.fmpp" todir="${work.directory}" overwrite="true"/>
    <!-- The template has no extension point for these productions. Each is renamed, so that ours replaces it. -->
    <replaceregexp file="${work.directory}/templates/Parser.jj" flags="gm" encoding="UTF-8"
        match="^(\w+) (AddHint|AddSelectItem|BinaryRowOperator|ExplicitTable|Expression3|GroupBy|JoinOrCommaTable|OrderByLimitOpt|ParenthesizedExpression|SqlSelectKeywords|TableRef3)\("
        replace="\1 Calcite\2("/>
    <replace file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        token="extends SqlAbstractParserImpl" value="extends GrammarBase"/>
    <!-- Spark allows WHERE without FROM. -->
    <replaceregexp file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        match="E\(\) \{(\s+fromClause = null;)\s+where = null;"
        replace="( where = Where() | { where = null; } ) {\1"/>
    <!-- In Spark, a minus sign before a number is part of the literal. -->
    <replaceregexp file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        match="LOOKAHEAD\(1\)(\s+op = PrefixRowOperator\(\))"
        replace="LOOKAHEAD(PrefixRowOperator(), { !Literals.isNegativeNumber(getToken(1)) })\1"/>
    <!-- In Spark, a minus sign is never part of a name, as it is in BigQuery after FROM. -->
    <replace file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        token="> { beforeTableName(); }" value=">"/>
    <!-- A frame with one bound ends at the current row; SqlWindow would move the bound instead. -->
    <replace file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        token="{ upperBound = null; }" value="{ upperBound = SqlWindow.createCurrentRow(getPos()); }"/>
    <!-- In Spark, IN ((query)) is a list of one scalar subquery. -->
    <replaceregexp file="${work.directory}/templates/Parser.jj" flags="s" encoding="UTF-8"
        match="(nodeList = ParenthesizedQueryOrCommaList\(ExprContext.ACCEPT_NONCURSOR\).*?item.isA\(SqlKind.QUERY\))"
        replace="{ final Token first = getToken(2); } \1 &amp;&amp; !ScriptParser.isParenthesized(first, token)"/>
    <!-- In Spark, two slashes do not start a comment. -->
    <replace file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        token='("//"|"--")' value='"--"'/>
    <!-- The template's rule for Javadoc consumes the star of the terminator of /***/. -->
    <replace file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        token='"/**" ~["/"]' value='"/**" ~["/", "*"]'/>
    <!-- In Spark, block comments nest. -->
    <replaceregexp file="${work.directory}/templates/Parser.jj" encoding="UTF-8"
        match="(&lt;IN_FORMAL_COMMENT,IN_MULTI_LINE_COMMENT>\s+MORE :\s+\{)"
        replace='\1 &lt;"/*"> { pushState(); } : IN_MULTI_LINE_COMMENT | &lt;"/*+"> |'/>
    <taskdef name="fmpp" classname="fmpp.tools.AntTask" classpathref="maven.plugin.classpath"/>
    <fmpp configuration="${work.directory}/config.fmpp"/>
    <java classname="org.javacc.parser.Main" classpathref="maven.plugin.classpath" fork="true"
        failonerror="true" output="${work.directory}/javacc.log">
      <arg value="-OUTPUT_DIRECTORY=${package.directory}"/>
      <arg file="${work.directory}/output/javacc/Parser.jj"/>
    </java>
    <!-- Calcite's own method is quadratic in the operators of an expression. -->
    <replace file="${package.directory}/SparkGrammar.java" token="SqlParserUtil.toTree(" value="OperatorLists.buildTree("/>
    <!-- JavaCC 4.0, the version that the template needs, emits this tag without its annotation. -->
    <replace file="${package.directory}/SimpleCharStream.java" token="@deprecated" value="Deprecated."/>
  </target>
</project>
