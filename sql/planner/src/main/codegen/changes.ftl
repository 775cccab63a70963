<#-- DELETE, UPDATE and MERGE. -->

Statement ChangeRows(SqlNodeList withList) :
{
    final SqlIdentifier table;
    final String alias;
    SqlNode source = null;
    SqlNode condition = null;
    final List<RowChange.Assignment> assignments;
    final List<RowChange> changes = new ArrayList<RowChange>();
}
{
    (
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "DELETE") })
        <IDENTIFIER> <FROM> table = CompoundIdentifier() alias = TargetAlias(table) [ condition = Where() ]
        { changes.add(new RowChange(RowChange.Match.BOTH, null, true, List.of())); }
    |
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "UPDATE") })
        <IDENTIFIER> table = CompoundIdentifier() alias = TargetAlias(table)
        Word("SET") assignments = SetAssignments() [ condition = Where() ]
        { changes.add(new RowChange(RowChange.Match.BOTH, null, false, assignments)); }
    |
        Word("MERGE") <INTO> table = CompoundIdentifier() alias = TargetAlias(table)
        <USING> source = TableRef3(ExprContext.ACCEPT_QUERY, false)
        <ON> condition = Expression(ExprContext.ACCEPT_SUB_QUERY)
        ( AddWhenClause(changes) )+
    )
    { return new Statement.ChangeRows(withList, table, alias, source, condition, changes); }
}

String TargetAlias(SqlIdentifier table) :
{
    String alias = Util.last(table.names);
}
{
    [
        LOOKAHEAD([ <AS> ] Identifier(), { !ScriptParser.isWord(getToken(1), "SET") })
        [ <AS> ] alias = Identifier()
    ]
    { return alias; }
}

void AddWhenClause(List<RowChange> changes) :
{
    final Token keyword;
    RowChange.Match match = RowChange.Match.BOTH;
    SqlNode condition = null;
    boolean deletes = false;
    List<RowChange.Assignment> assignments = List.of();
}
{
    <WHEN> { keyword = token; }
    (
        <NOT> Word("MATCHED") { match = RowChange.Match.SOURCE_ONLY; }
        [
            <BY>
            (
                LOOKAHEAD({ ScriptParser.isWord(getToken(1), "SOURCE") })
                <IDENTIFIER> { match = RowChange.Match.TARGET_ONLY; }
            |
                Word("TARGET")
            )
        ]
    |
        Word("MATCHED")
    )
    [ <AND> condition = Expression(ExprContext.ACCEPT_SUB_QUERY) ] <THEN>
    (
        LOOKAHEAD({ match == RowChange.Match.SOURCE_ONLY }) <INSERT> ( <STAR> | assignments = InsertAssignments() )
    |
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "DELETE") }) <IDENTIFIER> { deletes = true; }
    |
        Word("UPDATE") Word("SET")
        ( LOOKAHEAD(<STAR>, { match == RowChange.Match.BOTH }) <STAR> | assignments = SetAssignments() )
    )
    { RowChange.addClause(changes, new RowChange(match, condition, deletes, assignments), keyword); }
}

List<RowChange.Assignment> SetAssignments() :
{
    final List<RowChange.Assignment> assignments = new ArrayList<RowChange.Assignment>();
}
{
    AddSetAssignment(assignments) ( <COMMA> AddSetAssignment(assignments) )*
    { return assignments; }
}

void AddSetAssignment(List<RowChange.Assignment> assignments) :
{
    final SqlIdentifier column;
    final SqlNode value;
}
{
    column = CompoundIdentifier() ( <EQ> | <DOUBLE_EQUALS> ) value = Expression(ExprContext.ACCEPT_SUB_QUERY)
    { assignments.add(new RowChange.Assignment(column, value)); }
}

List<RowChange.Assignment> InsertAssignments() :
{
    final List<SqlIdentifier> columns = new ArrayList<SqlIdentifier>();
    SqlIdentifier column;
    final SqlNodeList values;
}
{
    <LPAREN> column = CompoundIdentifier() { columns.add(column); }
    ( <COMMA> column = CompoundIdentifier() { columns.add(column); } )* <RPAREN>
    <VALUES> <LPAREN> values = ExpressionCommaList(span(), ExprContext.ACCEPT_SUB_QUERY) <RPAREN>
    { return RowChange.pairValues(columns, values, token); }
}
