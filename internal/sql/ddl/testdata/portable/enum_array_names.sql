-- The array type of an enum gets further underscores if its name is in use.
CREATE TYPE en AS ENUM ('a')
--> CREATE TYPE
CREATE TYPE _en AS ENUM ('b')
--> CREATE TYPE
CREATE TYPE _fr AS ENUM ('b')
--> CREATE TYPE
CREATE TYPE fr AS ENUM ('a')
--> CREATE TYPE
CREATE SCHEMA other
--> CREATE SCHEMA
CREATE TYPE other.en AS ENUM ('c')
--> CREATE TYPE
SELECT typname, typelem::regtype FROM pg_type WHERE ltrim(typname, '_') IN ('en', 'fr') ORDER BY typnamespace, 1
--> ___en | _en
--> ___fr | fr
--> __en | en
--> __fr | _fr
--> _en | -
--> _fr | -
--> en | -
--> fr | -
--> _en | other.en
--> en | -
CREATE TABLE t (a _en, b en[], c _en[])
--> CREATE TABLE
SELECT udt_name FROM information_schema.columns WHERE table_name = 't' ORDER BY column_name
--> _en
--> __en
--> ___en
SELECT pg_typeof('b'::_en), pg_typeof('{a}'::__en), pg_typeof('{b}'::___en), pg_typeof('{c}'::other._en)
--> _en | en[] | _en[] | other.en[]
CREATE TYPE nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna AS ENUM ('a')
--> CREATE TYPE
CREATE TYPE nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnb AS ENUM ('b')
--> CREATE TYPE
SELECT typname FROM pg_type WHERE typname LIKE '%nnnnn' ORDER BY 1
--> __nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn
--> _nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn
SELECT '{a}'::_nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn, '{b}'::__nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn
--> {a} | {b}
