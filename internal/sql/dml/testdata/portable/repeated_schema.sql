-- A search path may name a schema twice.
CREATE SCHEMA repeated; CREATE FUNCTION repeated.get_one() RETURNS int RETURN 1; SET search_path = repeated, repeated
--> CREATE SCHEMA
SELECT get_one(), current_schemas(false)
--> 1 | {repeated}
DROP SCHEMA repeated CASCADE; RESET search_path
--> DROP SCHEMA
