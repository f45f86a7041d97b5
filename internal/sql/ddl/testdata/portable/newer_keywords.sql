CREATE TABLE audit (id int PRIMARY KEY, system_user text DEFAULT 'system_user' CHECK (SYSTEM_USER <> ''))
--> CREATE TABLE
INSERT INTO audit (id, system_user) VALUES (1, 'x'), (2, DEFAULT)
--> INSERT 0 2
CREATE VIEW system_user AS SELECT system_user FROM audit system_user
--> CREATE VIEW
SELECT "system_user", system_user.system_user FROM system_user ORDER BY system_user
--> system_user | system_user
--> x | x
CREATE TYPE json_value AS ENUM ('json_value')
--> CREATE TYPE
CREATE TYPE merge_action AS ENUM ('keep')
--> CREATE TYPE
CREATE TABLE json_table (json_query json_value DEFAULT 'json_value'::JSON_VALUE, json_array merge_action[] CHECK (json_array <> '{}'::merge_action[]))
--> CREATE TABLE
INSERT INTO json_table (json_array) VALUES (ARRAY[merge_action 'keep']) RETURNING json_query, json_array, pg_typeof(json_query)
--> json_value | {keep} | json_value
--> INSERT 0 1
