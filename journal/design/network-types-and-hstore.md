# Network types and hstore

Unleash and Miniflux stopped at a column of type `inet`, and Saleor at `CREATE EXTENSION hstore`.

| Type | Representation | Why | Rejected |
| --- | --- | --- | --- |
| `inet`, `cidr` | Bytes: address length, network, mask length, address | They sort as PostgreSQL's values do, so keys, comparisons and statistics need no code | The text format, which needs a comparison and a key encoding of its own |
| `hstore` | A `jsonb` object of strings and nulls | Both order their keys by length and bytes. Seven operators, the keys and the GIN tokens are shared | The text format, which needs a second copy of each |

`citext` was not built: its keys would not decode to its values, which every index assumes.

## What a built-in extension type could break

- Overloads for `hstore` made `'{"a": 1}' ? 'a'` ambiguous, as they do in PostgreSQL once the extension is installed. They now compete only if an argument is an `hstore`.
- SQLAlchemy registers an adapter for dictionaries if `pg_type` has `hstore`. So that row appears only with the extension, or with a column of the type.
- PostgreSQL could not restore the first dump: the default `'{a=>1}'::hstore[]` needs the extension's schema.

## Checks

160,000 random calls were compared with PostgreSQL 15. They showed three wrong guesses: the difference of two IPv6 addresses wraps, an embedded IPv4 address may omit octets,
and `hstore` of a NULL composite value has the type's fields. No timing was taken.
