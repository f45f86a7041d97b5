CREATE SCHEMA shop
--> CREATE SCHEMA
CREATE TYPE shop.size AS ENUM ('s')
--> CREATE TYPE
CREATE FUNCTION plain(a int, "B c" varchar(3) = 'x', s shop.size = NULL, VARIADIC rest numeric[] = '{}', OUT total numeric) LANGUAGE sql AS 'SELECT 1'
--> CREATE FUNCTION
CREATE FUNCTION shop.everything(anyelement) RETURNS TABLE (n int, e anyelement) LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER PARALLEL SAFE
  COST 5 ROWS 7 SET search_path = shop, "$user" SET timezone = 'UTC' AS 'BEGIN /* $function$ */ END'
--> CREATE FUNCTION
CREATE PROCEDURE step(a int, INOUT b text) LANGUAGE sql SET search_path = '' AS 'SELECT b'
--> CREATE PROCEDURE
CREATE FUNCTION next_number(a int) RETURNS int IMMUTABLE RETURN a + 1
--> CREATE FUNCTION
COMMENT ON FUNCTION next_number IS 'successor'
--> COMMENT
CREATE TABLE t (a int DEFAULT next_number(1) CHECK (next_number(a) IS NOT NULL))
--> CREATE TABLE
CREATE INDEX i ON t (next_number(a))
--> CREATE INDEX
SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid > 16383 ORDER BY proname
--> CREATE OR REPLACE FUNCTION shop.everything(anyelement)
-->  RETURNS TABLE(n integer, e anyelement)
-->  LANGUAGE plpgsql
-->  STABLE PARALLEL SAFE STRICT SECURITY DEFINER COST 5 ROWS 7
-->  SET search_path TO 'shop', '$user'
-->  SET "TimeZone" TO 'UTC'
--> AS $functionx$BEGIN /* $function$ */ END$functionx$
--> 
--> CREATE OR REPLACE FUNCTION public.next_number(a integer)
-->  RETURNS integer
-->  LANGUAGE sql
-->  IMMUTABLE
--> RETURN (a + 1)
--> 
--> CREATE OR REPLACE FUNCTION public.plain(a integer, "B c" character varying DEFAULT 'x'::character varying, s shop.size DEFAULT NULL::shop.size, VARIADIC rest numeric[] DEFAULT '{}'::numeric[], OUT total numeric)
-->  RETURNS numeric
-->  LANGUAGE sql
--> AS $function$SELECT 1$function$
--> 
--> CREATE OR REPLACE PROCEDURE public.step(IN a integer, INOUT b text)
-->  LANGUAGE sql
-->  SET search_path TO ''
--> AS $procedure$SELECT b$procedure$
--> 
SELECT oid::regproc, pg_get_function_identity_arguments(oid), pg_get_function_result(oid), pg_function_is_visible(oid),
  obj_description(oid, 'pg_proc') FROM pg_proc WHERE oid > 16383 ORDER BY proname
--> shop.everything | anyelement | TABLE(n integer, e anyelement) | f | NULL
--> next_number | a integer | integer | t | successor
--> plain | a integer, "B c" character varying, s shop.size, VARIADIC rest numeric[], OUT total numeric | numeric | t | NULL
--> step | IN a integer, INOUT b text | NULL | t | NULL
SELECT prokind, lanname, provariadic, provolatile, proparallel, pronargs, pronargdefaults, prorettype, cardinality(proallargtypes), proargmodes,
  proargnames, prosrc, proconfig, proacl, procost, prorows FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid > 16383 ORDER BY proname
--> f | plpgsql | 0 | s | s | 1 | 0 | 2249 | 3 | {i,t,t} | {"",n,e} | BEGIN /* $function$ */ END | {"search_path=shop, \"$user\"",TimeZone=UTC} | NULL | 5 | 7
--> f | sql | 0 | i | u | 1 | 0 | 23 | NULL | NULL | {a} |  | NULL | NULL | 100 | 0
--> f | sql | 1700 | v | u | 4 | 3 | 1700 | 5 | {i,i,i,v,o} | {a,"B c",s,rest,total} | SELECT 1 | NULL | NULL | 100 | 0
--> p | sql | 0 | v | u | 2 | 0 | 2249 | 2 | {i,b} | {a,b} | SELECT b | {"search_path=\"\""} | NULL | 100 | 0
SELECT routine_name, routine_type, data_type, type_udt_name, routine_body, external_language, is_deterministic, is_null_call, security_type
  FROM information_schema.routines WHERE routine_schema IN ('public', 'shop') ORDER BY 1
--> everything | FUNCTION | record | record | EXTERNAL | PLPGSQL | NO | YES | DEFINER
--> next_number | FUNCTION | integer | int4 | SQL | SQL | YES | NO | INVOKER
--> plain | FUNCTION | numeric | numeric | SQL | SQL | NO | NO | INVOKER
--> step | PROCEDURE | NULL | NULL | SQL | SQL | NO | NULL | INVOKER
SELECT parameter_mode, parameter_name, data_type, udt_name, parameter_default FROM information_schema.parameters
  WHERE specific_schema = 'public' ORDER BY specific_name, ordinal_position
--> IN | a | integer | int4 | NULL
--> IN | a | integer | int4 | NULL
--> IN | B c | character varying | varchar | 'x'::character varying
--> IN | s | USER-DEFINED | size | NULL::shop.size
--> IN | rest | ARRAY | _numeric | '{}'::numeric[]
--> OUT | total | numeric | numeric | NULL
--> IN | a | integer | int4 | NULL
--> INOUT | b | text | text | NULL
SELECT 'next_number(int)'::regprocedure, 'shop.everything'::regproc, to_regproc('absent'), 'abs(int)'::regprocedure, has_function_privilege('step(int, text)', 'execute')
--> next_number(integer) | shop.everything | NULL | abs(integer) | t
SELECT 'next_number(text)'::regprocedure
--> ERROR 42883: function "next_number(text)" does not exist
ALTER FUNCTION next_number SET SCHEMA shop
--> ALTER FUNCTION
SELECT pg_get_indexdef('i'::regclass), column_default FROM information_schema.columns WHERE table_name = 't'
--> CREATE INDEX i ON public.t USING btree (shop.next_number(a)) | shop.next_number(1)
