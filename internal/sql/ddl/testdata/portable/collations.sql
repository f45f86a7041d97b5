-- A column's collation decides which letters have a case, wherever its value goes.
CREATE TABLE words (id int PRIMARY KEY, c text COLLATE "C", p varchar(9) COLLATE "POSIX", list text[] COLLATE "C");
--> CREATE TABLE
INSERT INTO words VALUES (1, 'éa', 'éa', '{éa}');
--> INSERT 0 1
SELECT upper(c), upper(p), initcap(c), c ~ '^\w+$', c ILIKE 'ÉA', c ILIKE ANY ('{ÉA}'), upper(c COLLATE "C.utf8") FROM words;
--> éA | éA | éA | f | f | f | ÉA
SELECT upper(c || 'é'), upper(coalesce(c, '')), upper(nullif(c, '')), upper(greatest(c, '')), upper(c::varchar(5)), upper(CASE id WHEN 1 THEN c END) FROM words;
--> éAé | éA | éA | éA | éA | éA
SELECT upper(list[1]), upper((list[1:1])[1]), upper((ARRAY[c])[1]), upper(unnest(list)), upper(list::text), upper((words).c) FROM words;
--> éA | éA | éA | éA | {éA} | éA
SELECT upper(element) FROM words, unnest(list) element;
--> éA
SELECT upper(max(c)), upper(string_agg(c, '')), upper((array_agg(c))[1]) FROM words;
--> éA | éA | éA
SELECT upper(c), upper(first_value(c) OVER ()) FROM words GROUP BY c;
--> éA | éA
SELECT upper(c) FROM (SELECT c FROM words GROUP BY ROLLUP (c)) s ORDER BY 1;
--> éA
--> NULL
SELECT upper(x) FROM (SELECT c || 'b' x FROM words GROUP BY 1) s;
--> éAB
SELECT upper(x) FROM (SELECT DISTINCT c || 'b' x FROM words ORDER BY 1 LIMIT 1) s;
--> éAB
SELECT upper(x), upper(y) FROM (SELECT (SELECT c FROM words w WHERE w.id = words.id) x, max(c) OVER () y FROM words) s;
--> éA | éA
SELECT upper((SELECT c FROM words)), upper((ARRAY(SELECT c FROM words))[1]);
--> éA | éA
SELECT upper(c) FROM (SELECT 'éb' c UNION SELECT c FROM words) s ORDER BY 1;
--> éA
--> éB
SELECT upper(x) FROM words, LATERAL (VALUES ('éb'), (c)) v (x) ORDER BY 1;
--> éA
--> éB
SELECT upper(x) FROM (SELECT 'éa' COLLATE "C" x) s;
--> éA
SELECT upper(c) FROM words a FULL JOIN words b USING (c);
--> éA
WITH m AS MATERIALIZED (SELECT c FROM words) SELECT upper(c) FROM m;
--> éA
WITH RECURSIVE r AS (SELECT c FROM words UNION SELECT upper(c) FROM r) SELECT c FROM r ORDER BY 1;
--> éA
--> éa
WITH u AS (UPDATE words SET id = 1 RETURNING c, upper(c) inside) SELECT upper(c), inside FROM u;
--> éA | éA
CREATE VIEW word_view AS SELECT c FROM words;
--> CREATE VIEW
CREATE TABLE selected AS SELECT c FROM words;
--> SELECT 1
CREATE TABLE copied (LIKE word_view);
--> CREATE TABLE
INSERT INTO copied VALUES ('éa') RETURNING upper(c);
--> éA
--> INSERT 0 1
SELECT upper(word_view.c), upper(selected.c) FROM word_view, selected;
--> éA | éA
SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'words'::regclass ORDER BY attnum;
--> c | C
--> p | POSIX
--> list | C

-- Stored expressions use it too.
CREATE TABLE logins (name text COLLATE "C" CHECK (name !~ '^\w+$'), folded text GENERATED ALWAYS AS (lower(name)) STORED);
--> CREATE TABLE
CREATE UNIQUE INDEX ON logins (lower(name));
--> CREATE INDEX
INSERT INTO logins VALUES ('ÉA'), ('éA') RETURNING folded;
--> Éa
--> éa
--> INSERT 0 2
INSERT INTO logins VALUES ('Éa') ON CONFLICT (lower(name)) DO UPDATE SET name = upper(excluded.name || 'é') RETURNING name;
--> ÉAé
--> INSERT 0 1
SELECT name FROM logins WHERE lower(name) = 'éa';
--> éA

-- A change of the collation rebuilds the indexes.
CREATE TABLE changed (name text);
--> CREATE TABLE
CREATE INDEX ON changed (lower(name));
--> CREATE INDEX
INSERT INTO changed VALUES ('ÉA');
--> INSERT 0 1
ALTER TABLE changed ALTER name TYPE text COLLATE "C";
--> ALTER TABLE
SELECT name FROM changed WHERE lower(name) = 'Éa';
--> ÉA
