<#-- Views and CACHE TABLE. -->

void Cache(List<Statement> statements) :
{
    final SqlIdentifier name;
    boolean isLazy = false;
    final Statement view;
}
{
    [ Word("LAZY") { isLazy = true; } ] <TABLE> name = CompoundIdentifier()
    [ LOOKAHEAD(<AS>, { name.isSimple() }) view = ViewQuery(name, List.of(), false) { statements.add(view); } ]
    { statements.add(new Statement.Cache(name, isLazy)); }
}

Statement Uncache() :
{
    final boolean ifExists;
    final SqlIdentifier name;
}
{
    <TABLE> ifExists = IfExists() name = CompoundIdentifier() { return new Statement.Uncache(name, ifExists, false); }
}

Statement CreateTemporaryView(boolean replace) :
{
    final SqlIdentifier name;
    SqlNodeList columns = SqlNodeList.EMPTY;
    final String schema;
    final Statement view;
}
{
    name = SimpleIdentifier()
    (
        LOOKAHEAD(<LPAREN>, { getToken(3).kind != COMMA && getToken(3).kind != RPAREN }) <LPAREN>
        { schema = readColumnList(); } view = FileView(name, replace, schema)
    |
        view = FileView(name, replace, null)
    |
        [ columns = ParenthesizedSimpleIdentifierList() ] view = ViewQuery(name, Syntax.getNames(columns), replace)
    )
    { return view; }
}

<#-- Consumes the closing parenthesis, and returns the text before it, which the table parses. -->
JAVACODE String readColumnList() {
    Token first = getToken(1);
    for (int depth = 0; depth > 0 || getToken(1).kind != RPAREN; ) {
        int kind = getNextToken().kind;
        if (kind == EOF || kind == SEMICOLON) {
            throw ScriptParser.createSyntaxError(first, "The column list is not closed");
        }
        depth += kind == LPAREN ? 1 : kind == RPAREN ? -1 : 0;
    }
    String text = token.next == first ? "" : ((TokenSource) token_source).getText(first, token);
    getNextToken();
    return text;
}

Statement FileView(SqlIdentifier name, boolean replace, String schema) :
{
    final Token format;
    final Map<String, String> values = new LinkedHashMap<String, String>();
}
{
    <USING> { format = getNextToken(); } [ LOOKAHEAD({ isNext("OPTIONS") }) Word("OPTIONS") AddProperties(values) ]
    { return PathTables.createView(name, replace, schema, format, values); }
}

Statement CreateView(boolean replace) :
{
    final boolean ifNotExists;
    final SqlIdentifier name;
    final List<String> columns = new ArrayList<String>();
    final Map<String, String> comments = new LinkedHashMap<String, String>();
    final Map<String, String> properties = new LinkedHashMap<String, String>();
    final Statement.CreateView view;
}
{
    ifNotExists = IfNotExists() {
        if (replace && ifNotExists) {
            throw ScriptParser.createSyntaxError(token, "OR REPLACE contradicts IF NOT EXISTS");
        }
    }
    name = CompoundIdentifier()
    [ <LPAREN> AddViewColumn(columns, comments) ( <COMMA> AddViewColumn(columns, comments) )* <RPAREN> ]
    ( LOOKAHEAD({ isNext("COMMENT") }) AddComment(properties) | Word("TBLPROPERTIES") AddProperties(properties) )*
    view = ViewQuery(name, columns, replace)
    { return new ViewStatement.Create(view, ifNotExists, comments, properties); }
}

void AddComment(Map<String, String> properties) : {}
{
    Word("COMMENT") <STRING_VALUE> { putProperty(properties, "comment", token.image); }
}

void AddViewColumn(List<String> columns, Map<String, String> comments) :
{
    final String name;
}
{
    name = Identifier() { columns.add(name); } [ Word("COMMENT") <STRING_VALUE> { comments.put(name, token.image); } ]
}

Statement.CreateView ViewQuery(SqlIdentifier name, List<String> columns, boolean replace) :
{
    final Token first = getToken(2);
    final SqlNode query;
}
{
    <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
    { return new Statement.CreateView(name, columns, replace, query, ((TokenSource) token_source).getText(first, token)); }
}

Statement AlterView() :
{
    final SqlIdentifier name;
    final SqlIdentifier newName;
    final PropertyChange properties;
}
{
    name = CompoundIdentifier()
    (
        LOOKAHEAD({ isNext("RENAME") }) <IDENTIFIER> Word("TO") newName = CompoundIdentifier()
        { return new ViewStatement.Rename(name, newName); }
    |
        properties = SetOrUnsetProperties("TBLPROPERTIES") { return new ViewStatement.Alter(name, properties); }
    )
}

Statement DropView() :
{
    final boolean ifExists;
    final SqlIdentifier name;
}
{
    ifExists = IfExists() name = CompoundIdentifier() { return new ViewStatement.Drop(name, ifExists); }
}
