CREATE FUNCTION get_state(statement text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN 'ok'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$
--> CREATE FUNCTION
CREATE EXTENSION unaccent
--> CREATE EXTENSION
SELECT to_tsvector('plain', 'x')
--> ERROR 42704: text search configuration "plain" does not exist
CREATE TEXT SEARCH CONFIGURATION plain (COPY = english)
--> CREATE TEXT SEARCH CONFIGURATION
SELECT to_tsvector('plain', 'The Cafés of São-Paulo, 42'), 'plain'::regconfig::text
--> '42':7 'café':2 'paulo':6 'são':5 'são-paulo':4 | plain
ALTER TEXT SEARCH CONFIGURATION plain ALTER MAPPING FOR hword, hword_part, word WITH unaccent, english_stem
--> ALTER TEXT SEARCH CONFIGURATION
SELECT to_tsvector('plain', 'The Cafés of São-Paulo, 42'), websearch_to_tsquery('public.plain', '"thé running" -élans')
--> '42':7 'cafe':2 'paulo':6 'sao':5 'sao-paulo':4 | 'run' & !'elan'
CREATE TEXT SEARCH CONFIGURATION sparse (PARSER = pg_catalog."default")
--> CREATE TEXT SEARCH CONFIGURATION
SELECT to_tsvector('sparse', 'no mapping')
--> 
ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR asciiword, tag WITH simple
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR word WITH unaccent
--> ALTER TEXT SEARCH CONFIGURATION
SELECT to_tsvector('sparse', 'The 3 <B>cafés running')
--> '<b>':2 'running':3 'the':1
ALTER TEXT SEARCH CONFIGURATION sparse ALTER MAPPING REPLACE simple WITH english_stem
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION sparse DROP MAPPING IF EXISTS FOR tag, url
--> ALTER TEXT SEARCH CONFIGURATION
SELECT to_tsvector(name::regconfig, 'The 3 <B>cafés running') FROM unnest('{sparse,plain,simple}'::text[]) name
--> 'run':2
--> '3':2 'cafe':3 'run':4
--> '3':2 'cafés':3 'running':4 'the':1
SELECT alias, mapseqno, mapdict::regdictionary FROM pg_ts_config_map JOIN ts_token_type('default') ON tokid = maptokentype WHERE mapcfg = 'sparse'::regconfig ORDER BY 1
--> asciiword | 1 | english_stem
--> word | 1 | unaccent
SELECT md5(string_agg(t::text, '' ORDER BY tokid)) FROM pg_ts_parser, ts_token_type(oid) t
--> 6593150a42731620ccac9fde56cc7836
SELECT s, get_state(s) FROM unnest(ARRAY['CREATE TEXT SEARCH CONFIGURATION bad (COPY = absent)', 'CREATE TEXT SEARCH CONFIGURATION bad (PARSER = absent)',
  'CREATE TEXT SEARCH CONFIGURATION bad (COPY = simple, PARSER = default)', 'CREATE TEXT SEARCH CONFIGURATION bad (other = 1)',
  'CREATE TEXT SEARCH CONFIGURATION plain (COPY = simple)', 'CREATE TEXT SEARCH CONFIGURATION other (PARSER = default)', 'CREATE TABLE plain ()',
  'ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR word WITH simple', 'ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR absent WITH simple',
  'ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR url WITH absent', 'ALTER TEXT SEARCH CONFIGURATION sparse DROP MAPPING FOR url',
  'ALTER TEXT SEARCH CONFIGURATION sparse RENAME TO plain', 'DROP TEXT SEARCH CONFIGURATION absent', 'DROP TEXT SEARCH CONFIGURATION IF EXISTS absent, other']) s
--> CREATE TEXT SEARCH CONFIGURATION bad (COPY = absent) | 42704
--> CREATE TEXT SEARCH CONFIGURATION bad (PARSER = absent) | 42704
--> CREATE TEXT SEARCH CONFIGURATION bad (COPY = simple, PARSER = default) | 42601
--> CREATE TEXT SEARCH CONFIGURATION bad (other = 1) | 42601
--> CREATE TEXT SEARCH CONFIGURATION plain (COPY = simple) | 23505
--> CREATE TEXT SEARCH CONFIGURATION other (PARSER = default) | ok
--> CREATE TABLE plain () | ok
--> ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR word WITH simple | 23505
--> ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR absent WITH simple | 22023
--> ALTER TEXT SEARCH CONFIGURATION sparse ADD MAPPING FOR url WITH absent | 42704
--> ALTER TEXT SEARCH CONFIGURATION sparse DROP MAPPING FOR url | 42704
--> ALTER TEXT SEARCH CONFIGURATION sparse RENAME TO plain | 42710
--> DROP TEXT SEARCH CONFIGURATION absent | 42704
--> DROP TEXT SEARCH CONFIGURATION IF EXISTS absent, other | ok

-- Stored expressions keep their configuration.
CREATE TABLE article (id int PRIMARY KEY, body text, language regconfig DEFAULT 'plain', words tsvector GENERATED ALWAYS AS (to_tsvector('plain', body)) STORED $LOCALITY
--> CREATE TABLE
INSERT INTO article (id, body) VALUES (1, 'Cafés'), (2, 'tables')
--> INSERT 0 2
CREATE INDEX by_body ON article USING gin (to_tsvector('plain'::regconfig, body))
--> CREATE INDEX
CREATE VIEW matching AS SELECT id FROM article WHERE to_tsvector('plain', body) @@ to_tsquery('plain', 'cafe')
--> CREATE VIEW
CREATE FUNCTION parse(text) RETURNS tsquery LANGUAGE sql RETURN plainto_tsquery('plain', $1)
--> CREATE FUNCTION
CREATE SCHEMA search
--> CREATE SCHEMA
ALTER TEXT SEARCH CONFIGURATION plain SET SCHEMA search
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TEXT SEARCH CONFIGURATION search.plain RENAME TO "Folded"
--> ALTER TEXT SEARCH CONFIGURATION
COMMENT ON TEXT SEARCH CONFIGURATION search."Folded" IS 'without accents'
--> COMMENT
CREATE TEXT SEARCH CONFIGURATION plain (COPY = simple)
--> CREATE TEXT SEARCH CONFIGURATION
INSERT INTO article (id, body) VALUES (3, 'one café')
--> INSERT 0 1
SELECT id, language, words, words @@ parse('cafè') FROM matching JOIN article USING (id) ORDER BY id
--> 1 | search."Folded" | 'cafe':1 | t
--> 3 | search."Folded" | 'cafe':2 'one':1 | t
SELECT pg_get_indexdef('by_body'::regclass)
--> CREATE INDEX by_body ON public.article USING gin (to_tsvector('search."Folded"'::regconfig, body))
SELECT cfgname, pg_ts_config_is_visible(oid), obj_description(oid, 'pg_ts_config') FROM pg_ts_config WHERE oid >= 16384 ORDER BY 1
--> Folded | f | without accents
--> plain | t | NULL
--> sparse | t | NULL
SELECT get_state('DROP TEXT SEARCH CONFIGURATION search."Folded"'), get_state('DROP SCHEMA search')
--> 2BP01 | 2BP01
DROP SCHEMA search CASCADE
--> DROP SCHEMA
SELECT to_regclass('by_body'), to_regclass('matching'), to_regproc('parse'), count(*) FROM pg_attribute WHERE attrelid = 'article'::regclass AND attname = 'words'
--> NULL | NULL | NULL | 0

-- Privileges.
CREATE ROLE editor
--> CREATE ROLE
SET ROLE editor
--> SET
SELECT to_tsvector('plain', 'Shoes'), get_state('ALTER TEXT SEARCH CONFIGURATION plain DROP MAPPING FOR word'), get_state('DROP TEXT SEARCH CONFIGURATION plain'),
  get_state('CREATE TEXT SEARCH CONFIGURATION own (COPY = plain)')
--> 'shoes':1 | 42501 | 42501 | 42501
RESET ROLE
--> RESET
ALTER TEXT SEARCH CONFIGURATION plain OWNER TO editor
--> ALTER TEXT SEARCH CONFIGURATION
SELECT get_state('DROP ROLE editor')
--> 2BP01
DROP OWNED BY editor
--> DROP OWNED
DROP ROLE editor
--> DROP ROLE
SELECT cfgname FROM pg_ts_config WHERE oid >= 16384
--> sparse
