<#-- Statements. Their words are not keywords, so they remain usable as names. -->

void Word(String word) : {}
{
    <IDENTIFIER> {
        if (!ScriptParser.isWord(token, word)) {
            throw ScriptParser.createSyntaxError(token, "expected " + word);
        }
    }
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
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "CACHE") || ScriptParser.isWord(getToken(1), "UNCACHE") })
        <IDENTIFIER> Cache(statements, ScriptParser.isWord(token, "CACHE")) { return; }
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

Statement Insert(SqlNodeList withList) :
{
    final WriteMode mode;
    final SqlIdentifier table;
    final Map<String, SqlNode> partitionValues = new LinkedHashMap<String, SqlNode>();
    List<String> partitionColumns = null;
    SqlNodeList columns = SqlNodeList.EMPTY;
    boolean byName = false;
    final SqlNode query;
}
{
    ( <INTO> { mode = WriteMode.APPEND; } | Word("OVERWRITE") { mode = WriteMode.OVERWRITE; } )
    [ <TABLE> ] table = CompoundIdentifier()
    [
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARTITION") }) <IDENTIFIER> {
            partitionColumns = new ArrayList<String>();
        }
        <LPAREN> AddPartition(partitionColumns, partitionValues)
        ( <COMMA> AddPartition(partitionColumns, partitionValues) )* <RPAREN>
    ]
    (
        LOOKAHEAD(2) columns = ParenthesizedSimpleIdentifierList()
    |
        <BY> Word("NAME") { byName = true; }
    |
        // An optional group would be entered by the parenthesis of a query.
        {}
    )
    query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY) {
        return new Statement.Write(table, mode, partitionColumns, partitionValues,
            Syntax.getNames(columns), byName, false, Map.of(), false, addWith(withList, query));
    }
}

void AddPartition(List<String> columns, Map<String, SqlNode> values) :
{
    final String column;
    final SqlNode value;
}
{
    column = Identifier() { columns.add(column); }
    [ <EQ> value = Expression(ExprContext.ACCEPT_NON_QUERY) { values.put(column, value); } ]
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

Statement CreateTable(boolean replace, boolean afterDrop) :
{
    boolean ifNotExists = false;
    final SqlIdentifier table;
    boolean usesParquet = false;
    final ColumnDefinitions definitions = new ColumnDefinitions();
    final List<Field> fields = definitions.getFields();
    final List<String> partitionColumns = new ArrayList<String>();
    SqlNode query = null;
}
{
    [
        LOOKAHEAD(<IDENTIFIER> <NOT>) Word("IF") <NOT> <EXISTS> {
            if (replace && !afterDrop) {
                throw ScriptParser.createSyntaxError(token, "OR REPLACE contradicts IF NOT EXISTS");
            }
            ifNotExists = !replace;
        }
    ]
    table = CompoundIdentifier()
        [ <LPAREN> AddColumn(definitions) ( <COMMA> AddColumn(definitions) )* <RPAREN> ]
    [ <USING> ( LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARQUET") }) <IDENTIFIER> { usesParquet = true; } | Word("ICEBERG") ) ]
    [
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARTITIONED") }) <IDENTIFIER> <BY>
        <LPAREN> AddPartitionColumn(partitionColumns, definitions)
        ( <COMMA> AddPartitionColumn(partitionColumns, definitions) )* <RPAREN>
    ]
    [ <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY) ]
    {
        if (fields.isEmpty() == (query == null)) {
            throw ScriptParser.createSyntaxError(getToken(1), "CREATE TABLE takes either column definitions or AS and a query");
        }
        if (query == null) {
            query = new SyntaxNode(new Syntax.EmptyRelation(fields), table.getParserPosition());
        }
        return new Statement.Write(table, replace ? WriteMode.REPLACE : WriteMode.CREATE,
            partitionColumns, Map.of(), List.of(), false, ifNotExists, definitions.getDeclarations(), usesParquet, query);
    }
}

void AddColumn(ColumnDefinitions definitions) :
{
    final String name;
}
{
    name = Identifier() [ <COLON> ] AddDeclaredType(name, definitions)
}

void AddDeclaredType(String name, ColumnDefinitions definitions) :
{
    final Token first = getToken(1);
    final DataType type;
    final Token last;
    String comment = null;
}
{
    type = SparkType() { last = token; } [ Word("COMMENT") <STRING_VALUE> { comment = token.image; } ]
    { definitions.addColumn(name, type, first, last, comment); }
}

/** As in Hive, a partition column with a type is appended to the table's columns. */
void AddPartitionColumn(List<String> columns, ColumnDefinitions definitions) :
{
    final String name;
}
{
    name = Identifier() { columns.add(name); } [ AddDeclaredType(name, definitions) ]
}

/** A view that several statements read is evaluated once anyway, so caching it has no effect. */
void Cache(List<Statement> statements, boolean caches) :
{
    final SqlIdentifier name;
    boolean ifExists = false;
    final SqlNode query;
}
{
    [ Word("LAZY") ] <TABLE>
    [ LOOKAHEAD(<IDENTIFIER> <EXISTS>, { !caches }) Word("IF") <EXISTS> { ifExists = true; } ]
    name = CompoundIdentifier()
    [
        LOOKAHEAD(<AS>, { caches }) <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
        { statements.add(new Statement.CreateView(name, List.of(), false, query)); }
    ]
    {
        if (!ifExists) {
            statements.add(new Statement.CheckExists(name));
        }
    }
}

Statement CreateView(boolean replace) :
{
    final SqlIdentifier name;
    SqlNodeList columns = SqlNodeList.EMPTY;
    final SqlNode query;
}
{
    name = SimpleIdentifier() [ columns = ParenthesizedSimpleIdentifierList() ]
    <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
    { return new Statement.CreateView(name, Syntax.getNames(columns), replace, query); }
}
