<#-- CREATE TABLE. -->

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
