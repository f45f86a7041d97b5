-- PostgreSQL allows these changes, and its index then misses rows.
CREATE TEXT SEARCH CONFIGURATION words (COPY = english)
--> CREATE TEXT SEARCH CONFIGURATION
CREATE TABLE article (id int PRIMARY KEY, body text)
--> CREATE TABLE
CREATE INDEX by_body ON article USING gin (to_tsvector('words', body))
--> CREATE INDEX
EXPLAIN SELECT id FROM article WHERE to_tsvector('words', body) @@ to_tsquery('words', 'shoes')
--> Filter
-->   condition: (to_tsvector(16384, article.body) @@ to_tsquery(16384, 'shoes'))
-->   -> Distinct
-->        -> Scan on article using by_body
-->             search: @@ to_tsquery(16384, 'shoes')
-->             columns: id, body
-->             joins the primary index
--> EXPLAIN
INSERT INTO article VALUES (1, 'shoes')
--> INSERT 0 1
ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR word
--> ERROR 2BP01: cannot alter text search configuration words because index by_body depends on it
DROP INDEX by_body
--> DROP INDEX
ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR word
--> ALTER TEXT SEARCH CONFIGURATION
ALTER TABLE article ADD language regconfig
--> ALTER TABLE
CREATE INDEX by_body ON article USING gin (to_tsvector(language, body))
--> CREATE INDEX
ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR hword
--> ERROR 2BP01: cannot alter text search configuration words because index by_body depends on it
ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR word
--> ERROR 0A000: changing a built-in text search configuration is not supported
