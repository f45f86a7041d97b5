CREATE SCHEMA private
--> CREATE SCHEMA
CREATE TYPE private.mood AS ENUM ('low', 'high')
--> CREATE TYPE
CREATE TABLE moods (id int PRIMARY KEY, mood private.mood DEFAULT 'high' CHECK (mood > 'low'::private.mood))
--> CREATE TABLE
CREATE INDEX ON moods (id) WHERE mood = 'high'::private.mood
--> CREATE INDEX
CREATE VIEW lowest AS SELECT 'low'::private.mood AS mood
--> CREATE VIEW
CREATE ROLE visitor
--> CREATE ROLE
GRANT ALL ON moods, lowest TO visitor
--> GRANT
SET ROLE visitor
--> SET
SELECT 'low'::private.mood
--> ERROR 42501: permission denied for schema private
SELECT enum_range(NULL::private.mood)
--> ERROR 42501: permission denied for schema private
SELECT '{low}'::private.mood[]
--> ERROR 42501: permission denied for schema private
SELECT * FROM json_to_record('{}') AS r (mood private.mood)
--> ERROR 42501: permission denied for schema private
PREPARE typed (private.mood) AS SELECT $1
--> ERROR 42501: permission denied for schema private
INSERT INTO moods VALUES (1)
--> INSERT 0 1
UPDATE moods SET mood = DEFAULT
--> UPDATE 1
SELECT * FROM moods, lowest WHERE moods.mood = 'high'
--> 1 | high | low
RESET ROLE
--> RESET
ALTER TABLE moods OWNER TO visitor
--> ALTER TABLE
SET ROLE visitor
--> SET
ALTER TABLE moods ADD other private.mood
--> ERROR 42501: permission denied for schema private
ALTER TABLE moods ADD label text DEFAULT enum_range(NULL::private.mood)::text
--> ERROR 42501: permission denied for schema private
RESET ROLE
--> RESET
GRANT USAGE ON SCHEMA private TO visitor
--> GRANT
SET ROLE visitor
--> SET
SELECT 'low'::private.mood
--> low

-- The array type has the name that the catalogs show.
SELECT 'private._mood'::regtype, '{low}'::private._mood
--> private.mood[] | {low}
RESET ROLE
--> RESET
CREATE VIEW mood_lists AS SELECT _mood FROM (SELECT '{low,high}'::private._mood) lists
--> CREATE VIEW
TABLE mood_lists
--> {low,high}
REVOKE USAGE ON SCHEMA private FROM visitor
--> REVOKE
SET ROLE visitor
--> SET
SELECT '{low}'::private._mood
--> ERROR 42501: permission denied for schema private
