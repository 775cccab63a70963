<#-- The text form of a DataFrame plan; see docs/reference/dataframes.md. -->

SqlNode ExplicitTable(SqlParserPos position) :
{
    final Token first = getToken(1);
    final List<Frame.Step> steps = new ArrayList<Frame.Step>();
    final SqlNode table;
}
{
    LOOKAHEAD(<TABLE> <IDENTIFIER> <LPAREN>)
    <TABLE> Word("DATAFRAME") <LPAREN> AddFrameStep(steps) ( <COMMA> AddFrameStep(steps) )* <RPAREN>
    { return new SyntaxNode(new Syntax.DataFrame(Frame.create(steps, first, token)), position.plus(getPos())); }
|
    table = CalciteExplicitTable(position) { return table; }
}

void AddFrameStep(List<Frame.Step> steps) :
{
    final SqlIdentifier id;
    final String operator;
    final List<List<SqlNode>> groups = new ArrayList<List<SqlNode>>();
    List<SqlNode> items;
}
{
    id = SimpleIdentifier() <EQ> ( <IDENTIFIER> | <JOIN> | <LIMIT> | <PIVOT> | <UNPIVOT> ) { operator = token.image; }
    (
        <LPAREN> { items = new ArrayList<SqlNode>(); groups.add(items); }
        [
            LOOKAHEAD({ getToken(1).kind != RPAREN })
            (
                <ORDER> <BY> OrderItemList(items)
            |
                AddSelectItem(items) ( <COMMA> AddSelectItem(items) )*
            )
        ]
        <RPAREN>
    )+
    {
        steps.add(new Frame.Step(
            new SqlIdentifier(id.getSimple(), id.getParserPosition().plus(getPos())), operator, groups));
    }
}
