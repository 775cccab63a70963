<#-- Namespaces and USE. -->

void NamespaceWord() : {}
{
    Word("NAMESPACE|SCHEMA|DATABASE")
}

Statement CreateNamespace() :
{
    final boolean ifNotExists;
    final SqlIdentifier name;
    final Map<String, String> properties = new LinkedHashMap<String, String>();
}
{
    ifNotExists = IfNotExists() name = CompoundIdentifier()
    ( AddComment(properties) | <WITH> Word("PROPERTIES|DBPROPERTIES") AddProperties(properties) )*
    { return new NamespaceStatement.Create(name, ifNotExists, properties); }
}

Statement AlterNamespace() :
{
    final SqlIdentifier name;
    final PropertyChange properties;
}
{
    name = CompoundIdentifier() properties = SetOrUnsetProperties("PROPERTIES|DBPROPERTIES")
    { return new NamespaceStatement.Alter(name, properties); }
}

Statement DropNamespace() :
{
    final boolean ifExists;
    final SqlIdentifier name;
    boolean cascades = false;
}
{
    ifExists = IfExists() name = CompoundIdentifier() { cascades = isNext("CASCADE"); } [ Word("CASCADE|RESTRICT") ]
    { return new NamespaceStatement.Drop(name, ifExists, cascades); }
}

Statement Use() :
{
    final SqlIdentifier name;
}
{
    [ LOOKAHEAD(<IDENTIFIER> Identifier()) NamespaceWord() ] name = CompoundIdentifier()
    { return new Statement.Use(name); }
}
