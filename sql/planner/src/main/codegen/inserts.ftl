<#-- INSERT. -->

Statement Insert(SqlNodeList withList) :
{
    final WriteMode mode;
    final SqlIdentifier table;
    final Map<String, SqlNode> partitionValues = new LinkedHashMap<String, SqlNode>();
    List<PartitionField> partitionColumns = null;
    SqlNodeList columns = SqlNodeList.EMPTY;
    boolean byName = false;
    SqlNode condition = null;
    final SqlNode query;
}
{
    LOOKAHEAD({ isNext("OVERWRITE DIRECTORY") && (getToken(3).kind == STRING_VALUE || getToken(3).kind == USING) })
    <IDENTIFIER> <IDENTIFIER> { return Export(withList); }
|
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
    [ LOOKAHEAD({ isNext("REPLACE WHERE") && mode == WriteMode.APPEND && partitionColumns == null }) <IDENTIFIER> condition = Where() ]
    query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY) {
        final Statement.Write write = new Statement.Write(table, mode, partitionColumns, partitionValues,
            Syntax.getNames(columns), byName, false, Map.of(), Map.of(), false, addWith(withList, query));
        return condition == null ? write : Statement.ReplaceRows.create(withList, write, condition);
    }
}

Statement Export(SqlNodeList withList) :
{
    final SqlIdentifier keyword = new SqlIdentifier("DIRECTORY", ScriptParser.getParserPosition(token));
    String path = null;
    final String format;
    final Map<String, String> properties = new LinkedHashMap<String, String>();
    final List<String> partitionNames = new ArrayList<String>();
    String name;
    final SqlNode query;
}
{
    [ path = Text() ]
    (
        <USING> format = Identifier() [ LOOKAHEAD({ isNext("OPTIONS") }) <IDENTIFIER> AddProperties(properties) ]
    |
        Word("STORED") <AS> Word("PARQUET") { format = "parquet"; }
    )
    [
        LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARTITIONED") }) <IDENTIFIER> <BY>
        <LPAREN> name = Identifier() { partitionNames.add(name); }
        ( <COMMA> name = Identifier() { partitionNames.add(name); } )* <RPAREN>
    ]
    query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
    { return new Statement.Export(keyword, path, format, properties, partitionNames, addWith(withList, query)); }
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
