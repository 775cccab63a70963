<#-- Views and CACHE TABLE. -->

void Cache(List<Statement> statements) :
{
    final SqlIdentifier name;
    boolean isLazy = false;
    final SqlNode query;
}
{
    [ Word("LAZY") { isLazy = true; } ] <TABLE> name = CompoundIdentifier()
    [
        LOOKAHEAD(<AS>, { name.isSimple() }) <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
        { statements.add(new Statement.CreateView(name, List.of(), false, query)); }
    ]
    { statements.add(new Statement.Cache(name, isLazy)); }
}

Statement Uncache() :
{
    final boolean ifExists;
    final SqlIdentifier name;
}
{
    <TABLE> ifExists = IfExists() name = CompoundIdentifier() { return new Statement.Uncache(name, ifExists); }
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
