-- Text search, pg_trgm and unaccent in tables, indexes and settings. test/differential/calls covers their functions.
CREATE EXTENSION IF NOT EXISTS pg_trgm;
--> CREATE EXTENSION
CREATE EXTENSION IF NOT EXISTS unaccent;
--> CREATE EXTENSION
CREATE FUNCTION remove_accents(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT public.unaccent('public.unaccent', $1) $$;
--> CREATE FUNCTION
CREATE TABLE products (id int PRIMARY KEY, name varchar(80), details text, language regconfig DEFAULT 'english', saved tsquery, words tsvector GENERATED ALWAYS AS (setweight(to_tsvector(language, name), 'A') || to_tsvector('simple', coalesce(details, ''))) STORED);
--> CREATE TABLE
CREATE INDEX words_index ON products USING gin (words);
--> CREATE INDEX
CREATE INDEX name_index ON products USING gin (remove_accents(name) gin_trgm_ops);
--> CREATE INDEX
CREATE INDEX details_index ON products USING gin (to_tsvector('english'::regconfig, details));
--> CREATE INDEX
CREATE INDEX ON products USING gin (to_tsvector(name));
--> ERROR 42P17: functions in index expression must be marked IMMUTABLE
CREATE INDEX ON products USING gin (name);
--> ERROR 42704: data type character varying has no default operator class for access method "gin"
CREATE INDEX ON products USING gin (id gin_trgm_ops);
--> ERROR 42804: operator class "gin_trgm_ops" does not accept data type integer
CREATE INDEX ON products (name gin_trgm_ops);
--> ERROR 42704: operator class "gin_trgm_ops" does not exist for access method "btree"
INSERT INTO products VALUES (1, 'Red running shoes', 'for roads', DEFAULT, 'run & !red'), (2, 'Creme brulee torch', NULL, 'simple', NULL), (3, 'Shoe polish', 'red, for running shoes', DEFAULT, 'shoe:*A');
--> INSERT 0 3
SELECT * FROM products ORDER BY id;
--> 1 | Red running shoes | for roads | english | 'run' & !'red' | 'for':4 'red':1A 'roads':5 'run':2A 'shoe':3A
--> 2 | Creme brulee torch | NULL | simple | NULL | 'brulee':2A 'creme':1A 'torch':3A
--> 3 | Shoe polish | red, for running shoes | english | 'shoe':*A | 'for':4 'polish':2A 'red':3 'running':5 'shoe':1A 'shoes':6
SELECT id, ts_rank(words, query) FROM products, websearch_to_tsquery('red or polish') query WHERE words @@ query ORDER BY 2 DESC;
--> 3 | 0.33435988
--> 1 | 0.30396354
SELECT id FROM products WHERE words @@ saved;
--> 3
SELECT id FROM products WHERE to_tsvector('english', details) @@ phraseto_tsquery('run shoe');
--> 3
SELECT id FROM products WHERE words @@ '!red';
--> 2
SELECT id FROM products WHERE remove_accents(name) ILIKE remove_accents('%brûl%');
--> 2
SELECT id FROM products WHERE remove_accents(name) % 'shoes' ORDER BY id;
--> 1
SET pg_trgm.similarity_threshold = 0.2;
--> SET
SELECT id FROM products WHERE remove_accents(name) % 'shoes' ORDER BY id;
--> 1
--> 3
SELECT set_limit(0.25), show_limit();
--> 0.25 | 0.25
SELECT id FROM products WHERE remove_accents(name) % 'shoes' ORDER BY id;
--> 1
--> 3
UPDATE products SET name = 'Blue boots' WHERE words @@ to_tsquery('road:*');
--> UPDATE 1
SELECT id FROM products WHERE words @@ 'boot | shoe' ORDER BY id;
--> 1
--> 3
SELECT to_jsonb(products), array_agg(words), concat(words, saved) FROM products WHERE id = 3 GROUP BY id;
--> {"id": 3, "name": "Shoe polish", "saved": "'shoe':*A", "words": "'for':4 'polish':2A 'red':3 'running':5 'shoe':1A 'shoes':6", "details": "red, for running shoes", "language": "english"} | {"'for':4 'polish':2A 'red':3 'running':5 'shoe':1A 'shoes':6"} | 'for':4 'polish':2A 'red':3 'running':5 'shoe':1A 'shoes':6'shoe':*A
SELECT count(DISTINCT words), count(DISTINCT saved) FROM products;
--> 3 | 2
SELECT indexdef FROM pg_indexes WHERE indexname = 'words_index';
--> CREATE INDEX words_index ON public.products USING gin (words)
SELECT get_current_ts_config(), to_tsvector('The shoes');
--> english | 'shoe':2
SET default_text_search_config = simple;
--> SET
SELECT current_setting('default_text_search_config'), to_tsvector('The shoes'), 'The shoes' @@ 'shoe';
--> pg_catalog.simple | 'shoes':2 'the':1 | f
SELECT to_tsvector('missing', 'a');
--> ERROR 42704: text search configuration "missing" does not exist
SELECT length(to_tsvector(repeat('shoe polish ', 200000))), length(to_tsvector(repeat('a', 3000)));
--> 2 | 0
DROP TABLE products;
--> DROP TABLE
