<#-- Statements. Their words are not keywords, so they remain usable as names. -->

/** Consumes one of the words in "A|B". */
void Word(String words) :
{
    final boolean matches = isNext(words);
}
{
    <IDENTIFIER> {
        if (!matches) {
            throw ScriptParser.createSyntaxError(token, "expected " + words.replace("|", " or "));
        }
    }
}

boolean IfExists() : {}
{
    [ LOOKAHEAD({ isNext("IF EXISTS") }) <IDENTIFIER> <EXISTS> { return true; } ]
    { return false; }
}

boolean IfNotExists() : {}
{
    [ LOOKAHEAD({ isNext("IF NOT EXISTS") }) <IDENTIFIER> <NOT> <EXISTS> { return true; } ]
    { return false; }
}

String Text() : {}
{
    <STRING_VALUE> { return token.image; }
}

List<Statement> Script() :
{
    final List<Statement> statements = new ArrayList<Statement>();
}
{
    [ AddStatement(statements) ] ( <SEMICOLON> [ AddStatement(statements) ] )* <EOF>
    { return statements; }
}

List<Statement> Preamble() :
{
    final List<Statement> statements = new ArrayList<Statement>();
}
{
    ( <SEMICOLON> )* ( LOOKAHEAD({ isNext("SET|USE") }) AddStatement(statements) ( <SEMICOLON> )* )*
    { return statements; }
}

void AddStatement(List<Statement> statements) :
{
    final Statement statement;
    final SqlIdentifier name;
    final String key;
    final SqlNodeList withList;
    final SqlNode query;
}
{
    (
        LOOKAHEAD({ isNext("COMMIT") }) <IDENTIFIER> { statement = new Statement.Commit(); }
    |
        LOOKAHEAD({ isNext("CACHE") }) <IDENTIFIER> Cache(statements) { return; }
    |
        LOOKAHEAD({ isNext("UNCACHE") }) <IDENTIFIER> statement = Uncache()
    |
        LOOKAHEAD({ isNext("REFRESH TABLE") })
        <IDENTIFIER> <TABLE> name = CompoundIdentifier() { statement = new Statement.Uncache(name, false, true); }
    |
        LOOKAHEAD({ isNext("DROP") }) <IDENTIFIER>
        (
            <TABLE> statement = DropTable()
        |
            LOOKAHEAD({ isNext("VIEW") }) <IDENTIFIER> statement = DropView()
        |
            NamespaceWord() statement = DropNamespace()
        )
    |
        LOOKAHEAD({ isNext("ALTER") }) <IDENTIFIER>
        (
            <TABLE> statement = AlterTable()
        |
            LOOKAHEAD({ isNext("VIEW") }) <IDENTIFIER> statement = AlterView()
        |
            NamespaceWord() statement = AlterNamespace()
        )
    |
        LOOKAHEAD({ isNext("TRUNCATE") })
        <IDENTIFIER> <TABLE> name = CompoundIdentifier() { statement = new TableStatement.Truncate(name); }
    |
        LOOKAHEAD({ isNext("COMMENT") }) <IDENTIFIER> <ON> statement = CommentOn()
    |
        LOOKAHEAD({ isNext("USE") }) <IDENTIFIER> statement = Use()
    |
        LOOKAHEAD({ isNext("SHOW|DESCRIBE|DESC") }) statement = Inspect()
    |
        LOOKAHEAD({ isNext("DECLARE") }) <IDENTIFIER> statement = DeclareVariable()
    |
        LOOKAHEAD({ isNext("SET VAR|VARIABLE") }) <IDENTIFIER> <IDENTIFIER> name = SimpleIdentifier() <EQ>
        query = Expression(ExprContext.ACCEPT_SUB_QUERY) { statement = new Statement.SetVariable(name, query); }
    |
        LOOKAHEAD({ isNext("SET") })
        <IDENTIFIER> key = Text() <STRING_VALUE> { statement = SetStatements.parseAssignment(key, token); }
    |
        LOOKAHEAD({ isNext("RESET") && ScriptParser.isWord(getToken(4), "wap") })
        <IDENTIFIER> name = CompoundIdentifier() { statement = SetStatements.parseReset(name); }
    |
        LOOKAHEAD({ isNext("CALL") }) <IDENTIFIER> statement = CallProcedure()
    |
        <INSERT> statement = Insert(null)
    |
        <CREATE> statement = Create()
    |
        LOOKAHEAD({ isNext("REPLACE TABLE") }) <IDENTIFIER> <TABLE> statement = CreateTable(true) {
            // Unlike CREATE OR REPLACE, this fails for a missing table.
            statements.add(new Statement.Uncache(((Statement.Write) statement).table(), false, true));
        }
    |
        LOOKAHEAD({ ScriptParser.isRowChange(getToken(1)) })
        ( withList = WithList() | { withList = null; } ) statement = ChangeRows(withList)
    |
        LOOKAHEAD({ ScriptParser.isInsertAfterWith(getToken(1)) })
        withList = WithList() <INSERT> statement = Insert(withList)
    |
        LOOKAHEAD(1) <IDENTIFIER> { if (true) throw ScriptParser.createStatementError(token); statement = null; }
    |
        query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY) { statement = new Statement.Query(query); }
    )
    { statements.add(statement); }
}

Statement DeclareVariable() :
{
    boolean replace = false;
    final SqlIdentifier name;
    DataType type = null;
    SqlNode value = null;
}
{
    [ <OR> Word("REPLACE") { replace = true; } ] [ LOOKAHEAD({ isNext("VAR|VARIABLE") }) <IDENTIFIER> ]
    name = SimpleIdentifier()
    [ LOOKAHEAD({ getToken(1).kind == IDENTIFIER && !isNext("DEFAULT") }) type = SparkType() ]
    [ ( <EQ> | Word("DEFAULT") ) value = Expression(ExprContext.ACCEPT_SUB_QUERY) ]
    {
        if (type == null && value == null) {
            throw ScriptParser.createSyntaxError(getToken(1), "a variable needs a type or a value");
        }
        return new Statement.DeclareVariable(name, replace, type, value);
    }
}

Statement Create() :
{
    boolean replace = false;
    final Statement statement;
}
{
    [ <OR> Word("REPLACE") { replace = true; } ]
    (
        <TABLE> statement = CreateTable(replace)
    |
        LOOKAHEAD({ isNext("TEMP|TEMPORARY") }) <IDENTIFIER> Word("VIEW") statement = CreateTemporaryView(replace)
    |
        LOOKAHEAD({ replace || isNext("VIEW") }) Word("VIEW") statement = CreateView(replace)
    |
        NamespaceWord() statement = CreateNamespace()
    )
    { return statement; }
}

Statement CommentOn() :
{
    boolean isTable = false;
    final SqlIdentifier name;
    final PropertyChange change;
}
{
    ( <TABLE> { isTable = true; } | NamespaceWord() ) name = CompoundIdentifier() <IS>
    (
        <NULL> { change = new PropertyChange(Map.of(), List.of("comment")); }
    |
        <STRING_VALUE> { change = new PropertyChange(Map.of("comment", token.image), List.of()); }
    )
    {
        return isTable
            ? new TableStatement.Alter(name, List.of(new TableAlteration.ChangeProperties(change)))
            : new NamespaceStatement.Alter(name, change);
    }
}

/** As in Spark with Iceberg, UNSET of a missing property is no error even without IF EXISTS. */
PropertyChange SetOrUnsetProperties(String keywords) :
{
    final Map<String, String> updates = new LinkedHashMap<String, String>();
    final List<String> removals = new ArrayList<String>();
    String key;
}
{
    (
        LOOKAHEAD({ isNext("UNSET") }) <IDENTIFIER> Word(keywords) IfExists()
        <LPAREN> key = PropertyKey() { removals.add(key); } ( <COMMA> key = PropertyKey() { removals.add(key); } )* <RPAREN>
    |
        Word("SET") Word(keywords) AddProperties(updates)
    )
    { return new PropertyChange(updates, removals); }
}
