<#-- INSERT. -->

Statement Insert(SqlNodeList withList) :
{
    final WriteMode mode;
    final SqlIdentifier table;
    final Map<String, SqlNode> partitionValues = new LinkedHashMap<String, SqlNode>();
    List<PartitionField> partitionColumns = null;
    SqlNodeList columns = SqlNodeList.EMPTY;
    boolean byName = false;
    final SqlNode query;
}
{
    ( <INTO> { mode = WriteMode.APPEND; } | Word("OVERWRITE") { mode = WriteMode.OVERWRITE; } )
    [ <TABLE> ] table = CompoundIdentifier()
    [
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARTITION") }) <IDENTIFIER> {
            partitionColumns = new ArrayList<PartitionField>();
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
            Syntax.getNames(columns), byName, false, Map.of(), Map.of(), false, addWith(withList, query));
    }
}

void AddPartition(List<PartitionField> columns, Map<String, SqlNode> values) :
{
    final String column;
    final SqlNode value;
}
{
    column = Identifier() { columns.add(PartitionField.createIdentity(column)); }
    [ <EQ> value = Expression(ExprContext.ACCEPT_NON_QUERY) { values.put(column, value); } ]
}
