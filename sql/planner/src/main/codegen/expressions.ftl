<#-- Spark SQL's operators, literals, calls and types. -->

SqlBinaryOperator BinaryRowOperator() :
{
    final SqlBinaryOperator operator;
}
{
    <DOUBLE_EQUALS> { return ScriptParser.adjustPrecedence(SqlStdOperatorTable.EQUALS); }
|   <NULL_SAFE_EQUALS> { return ScriptParser.withPrecedence(SqlStdOperatorTable.IS_NOT_DISTINCT_FROM, 40); }
|   <DIV> { return ScriptParser.createOperator("div", 60); }
|   <CONCAT> { return ScriptParser.createOperator("concat", 50); }
|   <LEFTSHIFT> { return ScriptParser.createOperator("shiftleft", 48); }
|   LOOKAHEAD(2) <GT> <GT> { return ScriptParser.createOperator("shiftright", 48); }
|   <AMPERSAND> { return ScriptParser.createOperator("&", 46); }
|   <CARET> { return ScriptParser.createOperator("^", 44); }
|   <VERTICAL_BAR> { return ScriptParser.createOperator("|", 42); }
|   operator = CalciteBinaryRowOperator() { return ScriptParser.adjustPrecedence(operator); }
}

SqlNode Expression3(ExprContext context) :
{
    SqlNode expression;
    DataType type;
}
{
    expression = PrimaryExpression(context)
    (
        <DOUBLE_COLON> type = SparkType() {
            expression = new SyntaxNode(new Syntax.Cast(expression, type, false), Span.of(expression).end(this));
        }
    )*
    { return expression; }
}

SqlNode PrimaryExpression(ExprContext context) :
{
    final Span span = Span.of(ScriptParser.getParserPosition(getToken(1)));
    final SqlNodeList list;
    final SqlNode node;
    final Syntax syntax;
}
{
    list = ParenthesizedQueryOrCommaList(context)
    { return list.size() == 1 ? list.get(0) : SqlStdOperatorTable.ROW.createCall(list); }
|
    (
        LOOKAHEAD(2) syntax = Constant() { node = new SyntaxNode(syntax, span.end(this)); }
    |
        syntax = SparkCast() { node = new SyntaxNode(syntax, span.end(this)); }
    |
        syntax = SparkCase() { node = new SyntaxNode(syntax, span.end(this)); }
    |
        <TILDE> node = Expression3(context) {
            return new SyntaxNode(Syntax.FunctionCall.create("~", List.of(node)), span.end(this));
        }
    |
        LOOKAHEAD(2) node = FunctionCall()
    |
        LOOKAHEAD(<IDENTIFIER> <DOT> Identifier() <LPAREN>) node = QualifiedFunctionCall()
    |
        node = CompoundIdentifier()
    )
    { checkNonQueryExpression(context); return node; }
}

Syntax Constant() :
{
    final Token first = getToken(1);
    final StringBuilder text = new StringBuilder();
}
{
    AnyNumber() { return Literals.parseNumber(token, token.image); }
|
    <MINUS> AnyNumber() { return Literals.parseNumber(token, "-" + token.image); }
|
    ( LOOKAHEAD(1) <STRING_VALUE> { text.append(token.image); } )+
    { return Literals.createString(text.toString()); }
|
    <BINARY_STRING_LITERAL> { return Literals.parseBinary(token); }
|
    ( <TRUE> | <FALSE> | <NULL> ) { return Literals.parseKeyword(token); }
|
    <IDENTIFIER> <STRING_VALUE> { return Literals.parseTypedString(first, token); }
|
    <INTERVAL> AddIntervalPart(text)
    ( LOOKAHEAD({ Intervals.isPart(getToken(1)) }) AddIntervalPart(text) )*
    { return Intervals.parse(text.toString(), first); }
}

void AnyNumber() : {}
{
    <UNSIGNED_INTEGER_LITERAL> | <DECIMAL_NUMERIC_LITERAL> | <APPROX_NUMERIC_LITERAL> | <SUFFIXED_NUMBER>
}

void AddIntervalPart(StringBuilder text) :
{
    final Token amount;
}
{
    [ ( <MINUS> | <PLUS> ) { text.append(token.image); } ]
    ( AnyNumber() | <STRING_VALUE> ) { amount = token; text.append(token.image).append(' '); }
    [
        LOOKAHEAD({ Intervals.isUnit(getToken(1)) }) <IDENTIFIER>
        { Intervals.checkAmount(amount); text.append(token.image).append(' '); }
        [
            LOOKAHEAD({ ScriptParser.isWord(getToken(1), "TO") }) <IDENTIFIER> <IDENTIFIER>
            { text.append("to ").append(token.image).append(' '); }
        ]
    ]
}

Syntax SparkCast() :
{
    final Token keyword;
    final SqlNode operand;
    final DataType type;
}
{
    ( keyword = <CAST> | keyword = <TRY_CAST> )
    <LPAREN> operand = Expression(ExprContext.ACCEPT_SUB_QUERY) <AS> type = SparkType() <RPAREN>
    { return new Syntax.Cast(operand, type, keyword.kind == TRY_CAST); }
}

Syntax SparkCase() :
{
    SqlNode operand = null;
    final List<SqlNode> conditions = new ArrayList<SqlNode>();
    final List<SqlNode> results = new ArrayList<SqlNode>();
    SqlNode defaultResult = null;
}
{
    <CASE> [ operand = Expression(ExprContext.ACCEPT_SUB_QUERY) ]
    (
        <WHEN> AddExpression(conditions, ExprContext.ACCEPT_SUB_QUERY)
        <THEN> AddExpression(results, ExprContext.ACCEPT_SUB_QUERY)
    )+
    [ <ELSE> defaultResult = Expression(ExprContext.ACCEPT_SUB_QUERY) ] <END>
    { return new Syntax.Case(operand, conditions, results, defaultResult); }
}

/** A catalog function, such as system.bucket(16, id). */
SqlNode QualifiedFunctionCall() :
{
    final SqlIdentifier name;
    final List<SqlNode> arguments = new ArrayList<SqlNode>();
}
{
    name = CompoundIdentifier() <LPAREN> AddArgument(arguments) ( <COMMA> AddArgument(arguments) )* <RPAREN> {
        return new SyntaxNode(
            Syntax.FunctionCall.create(String.join(".", name.names).toLowerCase(Locale.ROOT), arguments),
            Span.of(name).end(this));
    }
}

SqlNode FunctionCall() :
{
    String name;
    final Span span;
    final List<SqlNode> arguments = new ArrayList<SqlNode>();
    boolean distinct = false;
    boolean ignoreNulls = false;
    boolean hasNullTreatment = false;
    final SqlNodeList order;
    SqlNode filter = null;
    SqlNode window = null;
}
{
    (
        <TRIM> { span = span(); } <LPAREN> name = TrimArguments(arguments)
    |
        <POSITION> { span = span(); name = "position"; } <LPAREN> PositionArguments(arguments)
    |
        name = Identifier() { span = span(); name = name.toLowerCase(Locale.ROOT); } <LPAREN>
        [ <DISTINCT> { distinct = true; } | <ALL> ]
        [
            AddArgument(arguments)
            (
                ( <COMMA> | <FROM> | <FOR> ) { ScriptParser.checkSeparator(name, arguments.size(), token); }
                AddArgument(arguments)
            )*
        ]
        [ ignoreNulls = SparkNullTreatment(name, arguments, false) { hasNullTreatment = true; } ]
    )
    <RPAREN>
    [
        <WITHIN> <GROUP> <LPAREN> order = OrderBy(true) <RPAREN>
        { arguments.add(0, ScriptParser.getWithinGroupArgument(name, order)); }
    ]
    [ <FILTER> <LPAREN> <WHERE> filter = Expression(ExprContext.ACCEPT_SUB_QUERY) <RPAREN> ]
    [ ignoreNulls = SparkNullTreatment(name, arguments, hasNullTreatment) ]
    [ <OVER> ( window = SimpleIdentifier() | window = WindowSpecification() ) ]
    {
        return new SyntaxNode(
            new Syntax.FunctionCall(name, arguments, distinct, ignoreNulls, filter, window), span.end(this));
    }
}

void AddArgument(List<SqlNode> arguments) :
{
    SqlNode argument;
    final String alias;
    final SqlNodeList parameters;
}
{
    LOOKAHEAD(SimpleIdentifierOrList() <LAMBDA>)
    parameters = SimpleIdentifierOrList() <LAMBDA> argument = Expression(ExprContext.ACCEPT_SUB_QUERY) {
        arguments.add(new SyntaxNode(
            new Syntax.Lambda(Syntax.getNames(parameters), argument), Span.of(parameters).end(this)));
    }
|
    argument = SelectExpression()
    [
        <AS> alias = Identifier() {
            argument = new SyntaxNode(
                new Syntax.SelectItem(argument, List.of(alias), List.of()), argument.getParserPosition());
        }
    ]
    { arguments.add(argument); }
}

/** Returns the function's name, and adds the arguments in Spark's order: characters, then string. */
String TrimArguments(List<SqlNode> arguments) :
{
    String name = "trim";
}
{
    [ <BOTH> | <LEADING> { name = "ltrim"; } | <TRAILING> { name = "rtrim"; } ]
    [ AddExpression(arguments, ExprContext.ACCEPT_SUB_QUERY) ]
    [ ( <FROM> | <COMMA> ) AddExpression(arguments, ExprContext.ACCEPT_SUB_QUERY) ]
    { return name; }
}

void PositionArguments(List<SqlNode> arguments) :
{
    final SqlNode substring;
}
{
    (
        LOOKAHEAD(Expression3(ExprContext.ACCEPT_SUB_QUERY) <IN>)
        substring = Expression3(ExprContext.ACCEPT_SUB_QUERY) <IN> { arguments.add(substring); }
    )?
    AddArgument(arguments) ( <COMMA> AddArgument(arguments) )*
}

boolean SparkNullTreatment(String function, List<SqlNode> arguments, boolean repeated) :
{
    final Token keyword;
}
{
    ( keyword = <IGNORE> | keyword = <RESPECT> ) Word("NULLS") {
        if (repeated) {
            throw ScriptParser.createSyntaxError(keyword, "a call takes IGNORE NULLS or RESPECT NULLS once");
        }
        ScriptParser.checkNullTreatment(function, arguments.size(), keyword);
        return keyword.kind == IGNORE;
    }
}

DataType SparkType() :
{
    final Token name;
    final List<Integer> parameters = new ArrayList<Integer>();
    int parameter;
    final List<Field> fields = new ArrayList<Field>();
    final DataType key;
    final DataType element;
}
{
    LOOKAHEAD({ ScriptParser.isWord(getToken(1), "ARRAY") }) <IDENTIFIER> <LT> element = SparkType() <GT>
    { return DataType.createArray(element); }
|
    LOOKAHEAD({ ScriptParser.isWord(getToken(1), "STRUCT") }) <IDENTIFIER> <LT> AddField(fields) ( <COMMA> AddField(fields) )* <GT>
    { return DataType.createStruct(fields); }
|
    LOOKAHEAD({ ScriptParser.isWord(getToken(1), "MAP") }) <IDENTIFIER> <LT> key = SparkType() <COMMA> element = SparkType() <GT>
    { return DataType.createMap(key, element); }
|
    LOOKAHEAD({ ScriptParser.isWord(getToken(1), "INTERVAL") }) <IDENTIFIER> name = <IDENTIFIER>
    [ LOOKAHEAD({ ScriptParser.isWord(getToken(1), "TO") }) <IDENTIFIER> <IDENTIFIER> ]
    { return TypeParser.parseType("INTERVAL " + name.image + " TO " + token.image); }
|
    name = <IDENTIFIER>
    [
        <LPAREN> parameter = UnsignedIntLiteral() { parameters.add(parameter); }
        [ <COMMA> parameter = UnsignedIntLiteral() { parameters.add(parameter); } ] <RPAREN>
    ]
    { return Literals.parseType(name, parameters); }
}

void AddField(List<Field> fields) :
{
    final String name;
    final DataType type;
}
{
    name = Identifier() [ <COLON> ] type = SparkType() { fields.add(new Field(name, type)); }
}
