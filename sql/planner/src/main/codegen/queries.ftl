<#-- Clauses of a query in which Spark SQL differs from Calcite. -->

SqlNode OrderByLimitOpt(SqlNode query) :
{
    SqlNodeList orderBy = SqlNodeList.EMPTY;
    SqlNodeList distributeBy = SqlNodeList.EMPTY;
    final List<SqlNode> sortBy = new ArrayList<SqlNode>();
    SqlNode limit = null;
    SqlNode offset = null;
    final Token previous = token;
}
{
    [
        orderBy = OrderBy(query.isA(SqlKind.QUERY))
    |
        <CLUSTER> <BY> distributeBy = ExpressionCommaList(span(), ExprContext.ACCEPT_NON_QUERY)
        { sortBy.addAll(distributeBy); }
    |
        <DISTRIBUTE> <BY> distributeBy = ExpressionCommaList(span(), ExprContext.ACCEPT_NON_QUERY)
        [ <SORT> <BY> OrderItemList(sortBy) ]
    |
        <SORT> <BY> OrderItemList(sortBy)
    ]
    [ <LIMIT> ( <ALL> | limit = Expression(ExprContext.ACCEPT_NON_QUERY) ) ]
    [ <OFFSET> offset = Expression(ExprContext.ACCEPT_NON_QUERY) ]
    {
        return token == previous ? query : new SyntaxNode(
            new Syntax.OrderedQuery(query, orderBy, distributeBy, sortBy, limit, offset),
            Span.of(query).end(this));
    }
}

/** Unlike Calcite's, accepts ORDER BY and LIMIT after a set operation on parenthesized queries. */
SqlNode ParenthesizedExpression(ExprContext context) :
{
    SqlNode node;
}
{
    <LPAREN> node = ExprOrJoinOrOrderedQuery(context) node = OrderByLimitOpt(node) <RPAREN>
    { return node; }
}

/** Calcite's is Java code, which ends a lookahead early and so makes JOIN (SELECT ...) fail. */
void SqlSelectKeywords(List<SqlLiteral> keywords) : {}
{
    { }
}

void AddHint(List<SqlNode> hints) :
{
    final Span span;
    final String name;
    SqlNodeList arguments = SqlNodeList.EMPTY;
}
{
    name = Identifier() { span = span(); }
    [ <LPAREN> [ arguments = ExpressionCommaList(span(), ExprContext.ACCEPT_NON_QUERY) ] <RPAREN> ]
    {
        hints.add(new SyntaxNode(
            Syntax.FunctionCall.create(name.toLowerCase(Locale.ROOT), arguments), span.end(this)));
    }
    [ LOOKAHEAD(<IDENTIFIER>) AddHint(hints) ]
}

void AddSelectItem(List<SqlNode> items) :
{
    final Span span = Span.of(ScriptParser.getParserPosition(getToken(1)));
    final SqlNode expression;
    final String alias;
    SqlNodeList list = SqlNodeList.EMPTY;
    List<String> aliases = List.of();
}
{
    expression = SelectExpression() { span.add(this); }
    (
        LOOKAHEAD(<EXCEPT> <LPAREN> SimpleIdentifier()) <EXCEPT>
        <LPAREN> list = ExpressionCommaList(span(), ExprContext.ACCEPT_NON_QUERY) <RPAREN>
    |
        LOOKAHEAD(2) <AS> list = ParenthesizedSimpleIdentifierList() {
            aliases = Syntax.getNames(list);
            list = SqlNodeList.EMPTY;
        }
    |
        [ <AS> ] alias = Identifier() { aliases = List.of(alias); }
    |
        // An optional group would be entered by an EXCEPT that starts a set operation.
        {}
    )
    { items.add(new SyntaxNode(new Syntax.SelectItem(expression, aliases, list), span.pos())); }
}

/** A select item without EXCEPT or a list of aliases. */
void AddAliasedExpression(List<SqlNode> items) :
{
    final Span span = Span.of(ScriptParser.getParserPosition(getToken(1)));
    final SqlNode expression;
    final String alias;
    List<String> aliases = List.of();
}
{
    expression = Expression(ExprContext.ACCEPT_SUB_QUERY) { span.add(this); }
    [ [ <AS> ] alias = Identifier() { aliases = List.of(alias); } ]
    { items.add(new SyntaxNode(new Syntax.SelectItem(expression, aliases, List.of()), span.pos())); }
}

SqlNodeList GroupBy() :
{
    SqlNodeList keys;
    final List<SqlNode> sets;
    final SqlOperator operator;
}
{
    keys = CalciteGroupBy()
    [
        <GROUPING> <SETS> <LPAREN> sets = GroupingElementList() <RPAREN>
        {
            keys = SqlNodeList.of(new SyntaxNode(new Syntax.DeclaredKeys(keys), getPos()),
                SqlStdOperatorTable.GROUPING_SETS.createCall(getPos(), sets));
        }
    |
        <WITH>
        (
            LOOKAHEAD({ ScriptParser.isWord(getToken(1), "CUBE") }) <IDENTIFIER> { operator = SqlStdOperatorTable.CUBE; }
        |
            Word("ROLLUP") { operator = SqlStdOperatorTable.ROLLUP; }
        )
        { keys = SqlNodeList.of(operator.createCall(getPos(), keys.getList())); }
    ]
    { return keys; }
}

JoinType SemiOrAntiJoin() :
{
    final JoinType type;
}
{
    [ <LEFT> ]
    ( <SEMI> { type = JoinType.LEFT_SEMI_JOIN; } | <ANTI> { type = JoinType.LEFT_ANTI_JOIN; } )
    <JOIN> { return type; }
}

SqlNode JoinOrCommaTable(SqlNode input) :
{
    final Span span;
    boolean outer = false;
    final SqlNode generator;
    String alias = null;
    final List<String> columns = new ArrayList<String>();
    String column;
}
{
    <LATERAL> { span = span(); } Word("VIEW") [ <OUTER> { outer = true; } ]
    generator = FunctionCall() [ alias = Identifier() ]
    [
        [ <AS> ] column = Identifier() { columns.add(column); }
        ( LOOKAHEAD(2) <COMMA> column = Identifier() { columns.add(column); } )*
    ]
    {
        return new SyntaxNode(
            new Syntax.LateralView(input, generator, outer, alias, columns), span.end(this));
    }
|
    input = SparkPivot(input) { return input; }
|
    input = CalciteJoinOrCommaTable(input) { return ScriptParser.hoistTrailingPivot(input, token); }
}

SqlNode TableRef3(ExprContext context, boolean lateral) :
{
    SqlNode relation;
    final SqlIdentifier name;
    SqlNode version = null;
    SqlNode time = null;
    final String alias;
    SqlNodeList columns = SqlNodeList.EMPTY;
}
{
    (
        LOOKAHEAD(3) [ <LATERAL> ] relation = FunctionCall()
    |
        <LATERAL> relation = ParenthesizedExpression(ExprContext.ACCEPT_QUERY)
        { relation = new SyntaxNode(new Syntax.LateralQuery(relation), relation.getParserPosition()); }
    |
        name = CompoundIdentifier()
        [
            [ <FOR> ]
            (
                ( <VERSION> | <SYSTEM_VERSION> ) <AS> Word("OF") version = Expression3(ExprContext.ACCEPT_NON_QUERY)
            |
                ( <TIMESTAMP> | <SYSTEM_TIME> ) <AS> Word("OF") time = Expression(ExprContext.ACCEPT_NON_QUERY)
            )
        ]
        { relation = new SyntaxNode(new Syntax.TableName(name, version, time), name.getParserPosition()); }
    |
        relation = ParenthesizedExpression(ExprContext.ACCEPT_QUERY_OR_JOIN)
    |
        relation = TableConstructor()
    )
    [ relation = Sample(relation) ]
    [ relation = SparkPivot(relation) ]
    [
        [ <AS> ] alias = Identifier() [ columns = ParenthesizedSimpleIdentifierList() ] {
            relation = new SyntaxNode(new Syntax.AliasedRelation(relation, alias, Syntax.getNames(columns)),
                Span.of(relation).end(this));
        }
        [ relation = Sample(relation) ]
    ]
    { return relation; }
}

SqlNode SparkPivot(SqlNode relation) :
{
    final Span span;
    final List<SqlNode> aggregates = new ArrayList<SqlNode>();
    final SqlIdentifier column;
    final List<SqlNode> values = new ArrayList<SqlNode>();
}
{
    <PIVOT> { span = span(); } <LPAREN> AddAliasedExpression(aggregates) ( <COMMA> AddAliasedExpression(aggregates) )*
    <FOR> column = CompoundIdentifier()
    <IN> <LPAREN> AddAliasedExpression(values) ( <COMMA> AddAliasedExpression(values) )* <RPAREN> <RPAREN>
    { return new SyntaxNode(new Syntax.Pivot(relation, aggregates, column, values), span.end(this)); }
|
    relation = SparkUnpivot(relation) { return relation; }
}

SqlNode SparkUnpivot(SqlNode relation) :
{
    final Span span;
    boolean includeNulls = false;
    final String valueColumn;
    final String nameColumn;
    final List<SqlNode> columns = new ArrayList<SqlNode>();
}
{
    <UNPIVOT> { span = span(); includeNulls = ScriptParser.isWord(getToken(1), "INCLUDE"); }
    [ Word(includeNulls ? "INCLUDE" : "EXCLUDE") Word("NULLS") ]
    <LPAREN> valueColumn = Identifier() <FOR> nameColumn = Identifier()
    <IN> <LPAREN> AddAliasedExpression(columns) ( <COMMA> AddAliasedExpression(columns) )* <RPAREN> <RPAREN>
    {
        return new SyntaxNode(
            new Syntax.Unpivot(relation, includeNulls, valueColumn, nameColumn, columns), span.end(this));
    }
}

SqlNode Sample(SqlNode relation) :
{
    final Span span;
    final SqlNode amount;
    final boolean percent;
    SqlNode seed = null;
}
{
    <TABLESAMPLE> { span = span(); } <LPAREN> amount = Expression(ExprContext.ACCEPT_NON_QUERY)
    { percent = !ScriptParser.isWord(getToken(1), "ROWS"); Word(percent ? "PERCENT" : "ROWS"); } <RPAREN>
    [
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "REPEATABLE") }) <IDENTIFIER>
        <LPAREN> seed = Expression(ExprContext.ACCEPT_NON_QUERY) <RPAREN>
    ]
    { return new SyntaxNode(new Syntax.Sample(relation, amount, percent, seed), span.end(this)); }
}
