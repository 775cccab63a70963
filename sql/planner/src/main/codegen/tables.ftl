<#-- CREATE TABLE. -->

Statement CreateTable(boolean replace) :
{
    boolean ifNotExists = false;
    final SqlIdentifier table;
    boolean usesParquet = false;
    final ColumnDefinitions definitions = new ColumnDefinitions();
    final List<Field> fields = definitions.getFields();
    final List<PartitionField> partitionFields = new ArrayList<PartitionField>();
    final Map<String, String> properties = new LinkedHashMap<String, String>();
    SqlNode query = null;
}
{
    [
        LOOKAHEAD(<IDENTIFIER> <NOT>) Word("IF") <NOT> <EXISTS> {
            if (replace) {
                throw ScriptParser.createSyntaxError(token, "OR REPLACE contradicts IF NOT EXISTS");
            }
            ifNotExists = true;
        }
    ]
    table = CompoundIdentifier()
        [ <LPAREN> AddColumn(definitions) ( <COMMA> AddColumn(definitions) )* <RPAREN> ]
    [ <USING> ( LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARQUET") }) <IDENTIFIER> { usesParquet = true; } | Word("ICEBERG") ) ]
    (
        LOOKAHEAD({ isTableClause(partitionFields) })
        (
            LOOKAHEAD({ ScriptParser.isWord(getToken(1), "PARTITIONED") }) <IDENTIFIER> <BY>
            <LPAREN> AddPartitionField(partitionFields, definitions)
            ( <COMMA> AddPartitionField(partitionFields, definitions) )* <RPAREN>
        |
            LOOKAHEAD({ ScriptParser.isWord(getToken(1), "COMMENT") }) <IDENTIFIER>
            <STRING_VALUE> { putProperty(properties, "comment", token.image); }
        |
            Word("TBLPROPERTIES") AddProperties(properties)
        )
    )*
    [ <AS> query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY) ]
    {
        if (fields.isEmpty() == (query == null)) {
            throw ScriptParser.createSyntaxError(getToken(1), "CREATE TABLE takes either column definitions or AS and a query");
        }
        if (query == null) {
            query = new SyntaxNode(new Syntax.EmptyRelation(fields), table.getParserPosition());
        }
        return new Statement.Write(table, replace ? WriteMode.REPLACE : WriteMode.CREATE,
            partitionFields, Map.of(), List.of(), false, ifNotExists, definitions.getDeclarations(),
            properties, usesParquet, query);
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
    boolean isNotNull = false;
    String comment = null;
}
{
    type = SparkType() { last = token; }
    ( <NOT> <NULL> { isNotNull = true; } | Word("COMMENT") <STRING_VALUE> { comment = token.image; } )*
    { definitions.addColumn(name, type, first, last, isNotNull, comment); }
}

/** As in Hive, a partition column with a type is appended to the table's columns. */
void AddPartitionField(List<PartitionField> fields, ColumnDefinitions definitions) :
{
    final PartitionField field;
}
{
    field = PartitionTransform() { fields.add(field); }
    [
        LOOKAHEAD({ field.isColumn() && getToken(1).kind != COMMA && getToken(1).kind != RPAREN })
        AddDeclaredType(field.getSourcePath(), definitions)
    ]
}

/** A column, a nested field, or a transform of one, whose parameter may be first or last. */
PartitionField PartitionTransform() :
{
    final Token name = getToken(1);
    final SqlIdentifier source;
    Token parameter = null;
}
{
    LOOKAHEAD({ getToken(2).kind == LPAREN }) { getNextToken(); } <LPAREN>
    (
        parameter = <UNSIGNED_INTEGER_LITERAL> <COMMA> source = CompoundIdentifier()
    |
        source = CompoundIdentifier() [ <COMMA> parameter = <UNSIGNED_INTEGER_LITERAL> ]
    )
    <RPAREN> { return TransformSyntax.createField(name, source.names, parameter); }
|
    source = CompoundIdentifier() { return new PartitionField(Transform.IDENTITY, List.copyOf(source.names)); }
}

/** A list such as ('a.b' = 'text', c.d = 1). */
void AddProperties(Map<String, String> properties) :
{
}
{
    <LPAREN> AddProperty(properties) ( <COMMA> AddProperty(properties) )* <RPAREN>
}

void AddProperty(Map<String, String> properties) :
{
    final String key;
}
{
    key = PropertyKey() [ <EQ> ]
    (
        ( <STRING_VALUE> | <UNSIGNED_INTEGER_LITERAL> | <DECIMAL_NUMERIC_LITERAL> ) { putProperty(properties, key, token.image); }
    |
        ( <TRUE> | <FALSE> ) { putProperty(properties, key, String.valueOf(token.kind == TRUE)); }
    )
}

String PropertyKey() :
{
    final SqlIdentifier key;
}
{
    ( <STRING_VALUE> | <ESCAPE> ) { return token.image; }
|
    key = CompoundIdentifier() { return String.join(".", key.names); }
}

JAVACODE boolean isTableClause(List<PartitionField> partitionFields) {
    return (partitionFields.isEmpty() && ScriptParser.isWord(getToken(1), "PARTITIONED"))
        || ScriptParser.isWord(getToken(1), "COMMENT")
        || ScriptParser.isWord(getToken(1), "TBLPROPERTIES");
}

JAVACODE void putProperty(Map<String, String> properties, String key, String value) {
    if (properties.put(key, value) != null) {
        throw ScriptParser.createSyntaxError(token, "Table property '" + key + "' is repeated");
    }
}
