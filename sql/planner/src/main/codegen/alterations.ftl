<#-- ALTER TABLE and DROP TABLE. -->

Statement DropTable() :
{
    final boolean ifExists;
    final SqlIdentifier name;
    boolean purges = false;
}
{
    ifExists = IfExists() name = CompoundIdentifier() [ Word("PURGE") { purges = true; } ]
    { return new TableStatement.Drop(name, ifExists, purges); }
}

Statement AlterTable() :
{
    final SqlIdentifier name;
    final SqlIdentifier other;
    final String newName;
    final PropertyChange properties;
    final SnapshotOperation operation;
    final List<TableAlteration> alterations = new ArrayList<TableAlteration>();
}
{
    name = CompoundIdentifier()
    (
        LOOKAHEAD({ getToken(1).kind == CREATE || isNext("DROP|REPLACE BRANCH|TAG") }) operation = ChangeRef()
        { return new TableStatement.ChangeRef(name, operation); }
    |
        LOOKAHEAD({ isNext("RENAME TO") }) <IDENTIFIER> <IDENTIFIER> other = CompoundIdentifier()
        { return new TableStatement.Rename(name, other); }
    |
        LOOKAHEAD({ isNext("RENAME") }) <IDENTIFIER> Word("COLUMN") other = CompoundIdentifier() Word("TO") newName = Identifier()
        { alterations.add(new TableAlteration.RenameColumn(other.names, newName)); }
    |
        LOOKAHEAD({ isNext("ADD|DROP|REPLACE PARTITION FIELD") }) ChangePartitionField(alterations)
    |
        LOOKAHEAD({ isNext("ADD") }) <IDENTIFIER> Word("COLUMN|COLUMNS")
        ( <LPAREN> NewColumns(alterations) <RPAREN> | NewColumns(alterations) )
    |
        LOOKAHEAD({ isNext("DROP") }) <IDENTIFIER> Word("COLUMN|COLUMNS") { final boolean ifExists = IfExists(); }
        ( <LPAREN> DroppedColumns(alterations, ifExists) <RPAREN> | DroppedColumns(alterations, ifExists) )
    |
        LOOKAHEAD({ isNext("ALTER|CHANGE") }) <IDENTIFIER> [ LOOKAHEAD({ isNext("COLUMN") }) <IDENTIFIER> ]
        AlterColumn(alterations) ( <COMMA> AlterColumn(alterations) )*
    |
        LOOKAHEAD({ isNext("WRITE") }) <IDENTIFIER> SetWriteOrder(alterations)
    |
        properties = SetOrUnsetProperties("TBLPROPERTIES") { alterations.add(new TableAlteration.ChangeProperties(properties)); }
    )
    { return new TableStatement.Alter(name, alterations); }
}

void NewColumns(List<TableAlteration> alterations) : {}
{
    NewColumn(alterations) ( <COMMA> NewColumn(alterations) )*
}

void NewColumn(List<TableAlteration> alterations) :
{
    final SqlIdentifier column;
    final DataType type;
    boolean isNotNull = false;
    String comment = null;
}
{
    column = CompoundIdentifier() type = SparkType() [ <NOT> <NULL> { isNotNull = true; } ]
    [ LOOKAHEAD({ isNext("COMMENT") }) <IDENTIFIER> comment = Text() ]
    {
        alterations.add(new TableAlteration.AddColumn(column.names, type, comment));
        alterations.add(new TableAlteration.SetNotNull(column.names, isNotNull));
    }
    [ ColumnPosition(alterations, column.names) ]
}

void ColumnPosition(List<TableAlteration> alterations, List<String> path) :
{
    String predecessor = null;
}
{
    ( LOOKAHEAD({ isNext("AFTER") }) <IDENTIFIER> predecessor = Identifier() | Word("FIRST") )
    { alterations.add(new TableAlteration.MoveColumn(path, predecessor)); }
}

void DroppedColumns(List<TableAlteration> alterations, boolean ifExists) :
{
    SqlIdentifier column;
}
{
    column = CompoundIdentifier() { alterations.add(new TableAlteration.DropColumn(column.names, ifExists)); }
    ( <COMMA> column = CompoundIdentifier() { alterations.add(new TableAlteration.DropColumn(column.names, ifExists)); } )*
}

/** Hive's form, CHANGE COLUMN c c BIGINT, repeats the name in place of TYPE. */
void AlterColumn(List<TableAlteration> alterations) :
{
    final int earlierCount = alterations.size();
    final SqlIdentifier column;
    final DataType type;
    final String comment;
}
{
    column = CompoundIdentifier()
    [
        LOOKAHEAD(Identifier() <IDENTIFIER>, { isNext("TYPE") || getToken(1).image.equalsIgnoreCase(token.image) })
        Identifier() type = SparkType() { alterations.add(new TableAlteration.SetColumnType(column.names, type)); }
    ]
    [
        LOOKAHEAD({ isNext("SET|DROP NOT NULL") }) { alterations.add(new TableAlteration.SetNotNull(column.names, isNext("SET"))); }
        <IDENTIFIER> <NOT> <NULL>
    ]
    [
        LOOKAHEAD({ isNext("COMMENT") }) <IDENTIFIER> comment = Text()
        { alterations.add(new TableAlteration.SetColumnComment(column.names, comment)); }
    ]
    [ ColumnPosition(alterations, column.names) ]
    {
        if (alterations.size() == earlierCount) {
            throw ScriptParser.createSyntaxError(getToken(1), "expected TYPE, COMMENT, FIRST, AFTER or DROP NOT NULL");
        }
    }
}

void ChangePartitionField(List<TableAlteration> alterations) :
{
    final boolean removes = !isNext("ADD");
    final boolean adds = !isNext("DROP");
    PartitionField removed = null;
    PartitionField added = null;
    String name = null;
}
{
    <IDENTIFIER> <IDENTIFIER> <IDENTIFIER>
    [ LOOKAHEAD({ removes }) removed = PartitionTransform() ]
    [ LOOKAHEAD({ removes && adds }) <WITH> ]
    [ LOOKAHEAD({ adds }) added = PartitionTransform() [ <AS> name = Identifier() ] ]
    { alterations.add(new TableAlteration.ChangePartitionField(removed, added, name)); }
}

/** As in Iceberg's extension of Spark, a statement without ORDERED BY removes the sort order. */
void SetWriteOrder(List<TableAlteration> alterations) :
{
    final List<WriteOrder.SortField> fields = new ArrayList<WriteOrder.SortField>();
    String distribution = "hash";
}
{
    (
        LOOKAHEAD({ isNext("DISTRIBUTED") }) DistributedByPartition() [ WriteOrdering(fields) ]
    |
        distribution = WriteOrdering(fields) [ DistributedByPartition() { distribution = "hash"; } ]
    )
    { alterations.add(new TableAlteration.SetWriteOrder(distribution, fields)); }
}

void DistributedByPartition() : {}
{
    Word("DISTRIBUTED") <BY> Word("PARTITION")
}

/** Returns the distribution that the clause implies, which is null for LOCALLY. */
String WriteOrdering(List<WriteOrder.SortField> fields) :
{
    final boolean isLocal = isNext("LOCALLY");
}
{
    LOOKAHEAD({ isNext("UNORDERED") }) <IDENTIFIER> { return "none"; }
|
    [ LOOKAHEAD({ isLocal }) <IDENTIFIER> ] Word("ORDERED") <BY>
    ( <LPAREN> AddSortFields(fields) <RPAREN> | AddSortFields(fields) )
    { return isLocal ? null : "range"; }
}

void AddSortFields(List<WriteOrder.SortField> fields) : {}
{
    AddSortField(fields) ( <COMMA> AddSortField(fields) )*
}

void AddSortField(List<WriteOrder.SortField> fields) :
{
    final PartitionField key;
    boolean descending = false;
    boolean nullsFirst = true;
}
{
    key = PartitionTransform() [ <ASC> | <DESC> { descending = true; nullsFirst = false; } ]
    [ <NULLS> ( <FIRST> { nullsFirst = true; } | <LAST> { nullsFirst = false; } ) ]
    { fields.add(new WriteOrder.SortField(key, descending, nullsFirst)); }
}
