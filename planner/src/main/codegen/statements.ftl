<#-- Statements. Their words are not keywords, so they remain usable as names. -->

void Word(String word) : {}
{
    <IDENTIFIER> {
        if (!ScriptParser.isWord(token, word)) {
            throw ScriptParser.createSyntaxError(token, "expected " + word);
        }
    }
}

boolean IfExists() : {}
{
    [ LOOKAHEAD({ isNext("IF EXISTS") }) <IDENTIFIER> <EXISTS> { return true; } ]
    { return false; }
}

List<Statement> Script() :
{
    final List<Statement> statements = new ArrayList<Statement>();
}
{
    [ AddStatement(statements) ] ( <SEMICOLON> [ AddStatement(statements) ] )* <EOF>
    { return statements; }
}

void AddStatement(List<Statement> statements) :
{
    final Statement statement;
    final SqlNodeList withList;
    final SqlNode query;
}
{
    (
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "COMMIT") }) <IDENTIFIER> { statement = new Statement.Commit(); }
    |
        LOOKAHEAD({ isNext("CACHE") }) <IDENTIFIER> Cache(statements) { return; }
    |
        LOOKAHEAD({ isNext("UNCACHE") }) <IDENTIFIER> statement = Uncache()
    |
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "DROP") }) <IDENTIFIER> statement = Drop(token, statements)
    |
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "SET") })
        <IDENTIFIER> <STRING_VALUE> { statement = SetStatements.parseOverwriteMode(token); }
    |
        <INSERT> statement = Insert(null)
    |
        <CREATE> statement = Create()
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

/** DROP TABLE and the CREATE TABLE after it become one atomic replacement. */
Statement Drop(Token keyword, List<Statement> statements) :
{
    boolean isTable = false;
    boolean ifExists = false;
    final SqlIdentifier name;
    Statement creation = null;
}
{
    ( <TABLE> { isTable = true; } | Word("VIEW") )
    [ LOOKAHEAD({ ScriptParser.isWord(getToken(1), "IF") }) <IDENTIFIER> <EXISTS> { ifExists = true; } ]
    name = CompoundIdentifier()
    [
        LOOKAHEAD(<SEMICOLON> <CREATE> <TABLE>, { isTable })
        <SEMICOLON> <CREATE> <TABLE> creation = CreateTable(true, true)
    ]
    {
        if (isTable && !ifExists) {
            statements.add(new Statement.CheckExists(name));
        }
        return isTable ? ScriptParser.checkRecreation(keyword, name, creation) : new Statement.DropView(name, ifExists);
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
        <TABLE> statement = CreateTable(replace, false)
    |
        ( LOOKAHEAD({ ScriptParser.isWord(getToken(1), "TEMP") }) <IDENTIFIER> | Word("TEMPORARY") )
        Word("VIEW") statement = CreateView(replace)
    )
    { return statement; }
}
