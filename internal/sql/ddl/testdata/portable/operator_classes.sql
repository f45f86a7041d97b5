CREATE TYPE mood AS ENUM ('ok');
--> CREATE TYPE
CREATE TABLE t (a text, b timestamptz, c varchar(9), d char(2), e int2, f int, g int8, h numeric, i real, j float8, k bool, l bytea, m uuid, n date, o time, p timestamp, q interval, r jsonb, s int[], u mood, v name, w "char", x oid, y regclass, CONSTRAINT t_key UNIQUE (a, b), CONSTRAINT positive CHECK (f > 0));
--> CREATE TABLE
CREATE INDEX every_type ON t (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, u, v, w, x, y, lower(c));
--> CREATE INDEX
CREATE INDEX named ON t (b timestamptz_ops, a text_pattern_ops DESC, c varchar_pattern_ops, c pg_catalog.text_ops, lower(a) varchar_ops, d bpchar_pattern_ops, u enum_ops) INCLUDE (f);
--> CREATE INDEX
SELECT indexrelid::regclass::text, string_agg(concat_ws(':', opcname, opcintype::regtype, opcdefault), ' ' ORDER BY key_index) FROM pg_index, unnest(indclass::oid[]) WITH ORDINALITY AS key (class_oid, key_index) JOIN pg_opclass ON pg_opclass.oid = class_oid WHERE indrelid = 't'::regclass GROUP BY 1 ORDER BY 1;
--> every_type | text_ops:text:t timestamptz_ops:timestamp with time zone:t text_ops:text:t bpchar_ops:character:t int2_ops:smallint:t int4_ops:integer:t int8_ops:bigint:t numeric_ops:numeric:t float4_ops:real:t float8_ops:double precision:t bool_ops:boolean:t bytea_ops:bytea:t uuid_ops:uuid:t date_ops:date:t time_ops:time without time zone:t timestamp_ops:timestamp without time zone:t interval_ops:interval:t jsonb_ops:jsonb:t array_ops:anyarray:t enum_ops:anyenum:t name_ops:name:t char_ops:"char":t oid_ops:oid:t oid_ops:oid:t text_ops:text:t
--> named | timestamptz_ops:timestamp with time zone:t text_pattern_ops:text:f varchar_pattern_ops:text:f text_ops:text:t varchar_ops:text:f bpchar_pattern_ops:character:f enum_ops:anyenum:t
--> t_key | text_ops:text:t timestamptz_ops:timestamp with time zone:t
SELECT pg_get_indexdef('named'::regclass), pg_get_indexdef('named'::regclass, 2, true);
--> CREATE INDEX named ON public.t USING btree (b, a text_pattern_ops DESC, c varchar_pattern_ops, c, lower(a) varchar_ops, d bpchar_pattern_ops, u) INCLUDE (f) | a
SELECT property, array_agg(pg_index_column_has_property('named', n, property) ORDER BY n) FROM unnest('{asc,desc,nulls_first,NULLS_LAST,orderable,distance_orderable,returnable,search_array,search_nulls,other}'::text[]) property, unnest('{0,1,2,8,9}'::int[]) n GROUP BY 1 ORDER BY lower(property);
--> asc | {NULL,t,f,NULL,NULL}
--> desc | {NULL,f,t,NULL,NULL}
--> distance_orderable | {NULL,f,f,f,NULL}
--> nulls_first | {NULL,f,t,NULL,NULL}
--> NULLS_LAST | {NULL,t,f,NULL,NULL}
--> orderable | {NULL,t,t,f,NULL}
--> other | {NULL,NULL,NULL,NULL,NULL}
--> returnable | {NULL,t,t,t,NULL}
--> search_array | {NULL,t,t,NULL,NULL}
--> search_nulls | {NULL,t,t,NULL,NULL}
CREATE INDEX ON t (f text_pattern_ops);
--> ERROR 42804: operator class "text_pattern_ops" does not accept data type integer
CREATE INDEX ON t (f int8_ops);
--> ERROR 42804: operator class "int8_ops" does not accept data type integer
CREATE INDEX ON t (f default_ops);
--> ERROR 42704: operator class "default_ops" does not exist for access method "btree"
CREATE INDEX ON t (f int4_ops (size = 1));
--> ERROR 22023: operator class int4_ops has no options
ALTER TABLE t ALTER d TYPE int USING 1;
--> ERROR 42804: operator class "bpchar_pattern_ops" does not accept data type integer
ALTER TABLE t ALTER b TYPE date, ALTER c TYPE text;
--> ALTER TABLE
SELECT pg_get_indexdef('named'::regclass);
--> CREATE INDEX named ON public.t USING btree (b, a text_pattern_ops DESC, c varchar_pattern_ops, c, lower(a) varchar_ops, d bpchar_pattern_ops, u) INCLUDE (f)
ALTER TABLE t ADD CONSTRAINT t_key UNIQUE (a, b);
--> ERROR 42P07: relation "t_key" already exists
ALTER TABLE t ADD CONSTRAINT t_key PRIMARY KEY (a);
--> ERROR 42P07: relation "t_key" already exists
ALTER TABLE t ADD CONSTRAINT t_key CHECK (true);
--> ERROR 42710: constraint "t_key" for relation "t" already exists
ALTER TABLE t ADD CONSTRAINT positive UNIQUE (f);
--> ERROR 42710: constraint "positive" for relation "t" already exists
CREATE UNIQUE INDEX by_g ON t (g);
--> CREATE INDEX
ALTER TABLE t ADD CONSTRAINT by_g UNIQUE USING INDEX by_g;
--> ALTER TABLE
CREATE TABLE readings AS SELECT n FROM generate_series(1, 5) n
--> SELECT 5
CREATE INDEX ON readings USING brin (n) WITH (pages_per_range = 4)
--> CREATE INDEX
SELECT count(*) FROM readings WHERE n > 3
--> 2
SELECT pg_column_size(n), pg_column_size(repeat('x', n)), pg_column_size(NULL::jsonb) FROM readings WHERE n = 3
--> 4 | 7 | NULL
