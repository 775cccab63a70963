<#-- Branches, tags and CALL. -->

SnapshotOperation ChangeRef() :
{
    SnapshotOperation.Mode mode = SnapshotOperation.Mode.CREATE;
    final boolean isBranch;
    final boolean ifExists;
    final String name;
    Long snapshotId = null;
    Long maxRefAge = null;
    Integer minSnapshotCount = null;
    Long maxSnapshotAge = null;
}
{
    LOOKAHEAD({ isNext("DROP") }) <IDENTIFIER> isBranch = RefKind() ifExists = IfExists() name = Identifier()
    { return new SnapshotOperation.RemoveRef(name, isBranch, ifExists); }
|
    (
        <CREATE> [ <OR> Word("REPLACE") { mode = SnapshotOperation.Mode.CREATE_OR_REPLACE; } ]
    |
        Word("REPLACE") { mode = SnapshotOperation.Mode.REPLACE; }
    )
    isBranch = RefKind()
    {
        if (mode == SnapshotOperation.Mode.CREATE && IfNotExists()) {
            mode = SnapshotOperation.Mode.CREATE_IF_NOT_EXISTS;
        }
    }
    name = Identifier()
    [ <AS> Word("OF") Word("VERSION") snapshotId = Count() ]
    [ LOOKAHEAD({ isNext("RETAIN") }) <IDENTIFIER> maxRefAge = RetentionMillis() ]
    [
        LOOKAHEAD(<WITH>, { isBranch }) <WITH> Word("SNAPSHOT") Word("RETENTION")
        (
            LOOKAHEAD({ ScriptParser.isWord(getToken(2), "SNAPSHOTS") })
            { minSnapshotCount = (int) Math.min(Count(), Integer.MAX_VALUE); } <IDENTIFIER>
            [ maxSnapshotAge = RetentionMillis() ]
        |
            maxSnapshotAge = RetentionMillis()
        )
    ]
    {
        return new SnapshotOperation.SetRef(name, isBranch, mode, snapshotId,
            new SnapshotOperation.Retention(maxRefAge, minSnapshotCount, maxSnapshotAge));
    }
}

/** Returns true for BRANCH. */
boolean RefKind() : {}
{
    Word("BRANCH|TAG") { return ScriptParser.isWord(token, "BRANCH"); }
}

/** A parameter's number is a decimal literal. */
long Count() : {}
{
    ( <UNSIGNED_INTEGER_LITERAL> | <DECIMAL_NUMERIC_LITERAL> ) {
        try {
            return Long.parseLong(token.image);
        } catch (NumberFormatException e) {
            throw ScriptParser.createSyntaxError(token, "expected an integer of 64 bits");
        }
    }
}

long RetentionMillis() :
{
    final long count;
}
{
    count = Count() Word("DAYS|HOURS|MINUTES")
    { return java.util.concurrent.TimeUnit.valueOf(token.image.toUpperCase(Locale.ROOT)).toMillis(count); }
}

Statement CallProcedure() :
{
    final SqlIdentifier name;
    final List<Statement.Call.Argument> arguments = new ArrayList<Statement.Call.Argument>();
}
{
    name = CompoundIdentifier()
    <LPAREN> [ LOOKAHEAD({ getToken(1).kind != RPAREN }) AddProcedureArgument(arguments) ( <COMMA> AddProcedureArgument(arguments) )* ] <RPAREN>
    { return new Statement.Call(name, arguments); }
}

/** The name of an argument can be a keyword, such as TABLE or WHERE. */
JAVACODE void AddProcedureArgument(List<Statement.Call.Argument> arguments) {
    String name = null;
    if (getToken(2).kind == NAMED_ARGUMENT_ASSIGNMENT) {
        name = getNextToken().image.replace("`", "").toLowerCase(Locale.ROOT);
        getNextToken();
    }
    arguments.add(new Statement.Call.Argument(name, Expression(ExprContext.ACCEPT_NON_QUERY)));
}
