<#-- Views and CACHE TABLE. -->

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
