# Domains and composite types

A domain's `types.Type` has the OID of its base type, and its own in the definition. So functions, operators and encodings need no
case for domains. The cost is that inferred parameters and polymorphic results report the base type.

A composite type is a table descriptor without storage, and a row type's OID is computed from its table's. A stored record tags
each field with its identifier, so adding or dropping one rewrites nothing. Keys have no tags, so a type in an index cannot change its fields.
