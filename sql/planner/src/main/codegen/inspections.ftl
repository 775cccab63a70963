<#-- SHOW and DESCRIBE. -->

Statement Inspect() :
{
    final boolean isShow = isNext("SHOW");
    final SqlIdentifier keyword;
    final Inspection inspection;
}
{
    keyword = SimpleIdentifier() ( LOOKAHEAD({ isShow }) inspection = Show() | inspection = Describe() )
    { return new Statement.Inspect(keyword, inspection); }
}

Inspection Show() :
{
    final SqlIdentifier namespace;
    final SqlIdentifier name;
    final String pattern;
    String key = null;
}
{
    LOOKAHEAD({ isNext("CATALOGS") }) <IDENTIFIER> pattern = NamePattern() { return new Inspection.Catalogs(pattern); }
|
    LOOKAHEAD({ isNext("FUNCTIONS") || isNext("ALL|SYSTEM|USER FUNCTIONS") })
    { key = isNext("FUNCTIONS") ? "ALL" : getNextToken().image; }
    <IDENTIFIER> pattern = NamePattern()
    { return new Inspection.Functions(!key.equalsIgnoreCase("USER"), !key.equalsIgnoreCase("SYSTEM"), pattern); }
|
    LOOKAHEAD({ isNext("CURRENT") }) <IDENTIFIER> NamespaceWord() { return new Inspection.CurrentNamespace(); }
|
    LOOKAHEAD({ isNext("NAMESPACES|SCHEMAS|DATABASES") }) <IDENTIFIER> namespace = InNamespace() pattern = NamePattern()
    { return new Inspection.Namespaces(namespace, pattern); }
|
    LOOKAHEAD({ isNext("VIEWS") }) <IDENTIFIER> namespace = InNamespace() pattern = NamePattern()
    { return new Inspection.Views(namespace, pattern); }
|
    LOOKAHEAD({ isNext("COLUMNS") }) <IDENTIFIER> ( <FROM> | <IN> ) name = CompoundIdentifier() namespace = InNamespace()
    { return new Inspection.Columns(ScriptParser.qualifyName(namespace, name)); }
|
    LOOKAHEAD({ isNext("TBLPROPERTIES") }) <IDENTIFIER> name = CompoundIdentifier() [ <LPAREN> key = PropertyKey() <RPAREN> ]
    { return new Inspection.Properties(name, key); }
|
    <CREATE> <TABLE> name = CompoundIdentifier() { return new Inspection.CreateStatement(name); }
|
    <TABLE> Word("EXTENDED") namespace = InNamespace() <LIKE> pattern = Text()
    { return new Inspection.Tables(namespace, pattern, true); }
|
    Word("TABLES") namespace = InNamespace() pattern = NamePattern()
    { return new Inspection.Tables(namespace, pattern, false); }
}

SqlIdentifier InNamespace() :
{
    SqlIdentifier namespace = null;
}
{
    [ ( <FROM> | <IN> ) namespace = CompoundIdentifier() ] { return namespace; }
}

String NamePattern() :
{
    String pattern = "*";
}
{
    [ [ <LIKE> ] pattern = Text() ] { return pattern; }
}

Inspection Describe() :
{
    final boolean isExtended;
    final SqlIdentifier name;
    String column = null;
    final SqlNode query;
}
{
    LOOKAHEAD(<IDENTIFIER> Identifier(), { isNext("FUNCTION") })
    <IDENTIFIER> [ LOOKAHEAD({ isNext("EXTENDED") }) <IDENTIFIER> ] name = CompoundIdentifier()
    { return new Inspection.FunctionDetails(name); }
|
    LOOKAHEAD(<IDENTIFIER> Identifier(), { isNext("NAMESPACE|SCHEMA|DATABASE") })
    <IDENTIFIER> isExtended = Extended() name = CompoundIdentifier()
    { return new Inspection.NamespaceDetails(name, isExtended); }
|
    LOOKAHEAD([ <IDENTIFIER> ] ( <SELECT> | <WITH> | <VALUES> | <LPAREN> ))
    [ LOOKAHEAD(1) Word("QUERY") ] query = OrderedQueryOrExpr(ExprContext.ACCEPT_QUERY)
    { return new Inspection.QueryColumns(query); }
|
    [ <TABLE> ] isExtended = Extended() name = CompoundIdentifier() [ column = Identifier() ]
    { return column == null ? new Inspection.RelationDetails(name, isExtended) : new Inspection.ColumnDetails(name, column); }
}

boolean Extended() : {}
{
    [ LOOKAHEAD(<IDENTIFIER> Identifier(), { isNext("EXTENDED|FORMATTED") }) <IDENTIFIER> { return true; } ]
    { return false; }
}
