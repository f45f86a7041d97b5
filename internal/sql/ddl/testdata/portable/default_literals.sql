-- A literal keeps its meaning as a default.
CREATE TABLE delays (id int PRIMARY KEY, delay interval minute DEFAULT '30', timeout interval DEFAULT '2'::interval hour)
--> CREATE TABLE
INSERT INTO delays (id) VALUES (1)
--> INSERT 0 1
ALTER TABLE delays ADD COLUMN grace interval hour DEFAULT '2'
--> ALTER TABLE
ALTER TABLE delays ALTER delay SET DEFAULT '45'
--> ALTER TABLE
INSERT INTO delays (id) VALUES (2)
--> INSERT 0 1
SELECT * FROM delays ORDER BY id
--> 1 | 00:30:00 | 02:00:00 | 02:00:00
--> 2 | 00:45:00 | 02:00:00 | 02:00:00
SET extra_float_digits = 0
--> SET
CREATE TABLE ratios (id int PRIMARY KEY, ratio float8 DEFAULT '0.12345678901234567', list real[] DEFAULT '{0.12345678}')
--> CREATE TABLE
RESET extra_float_digits
--> RESET
INSERT INTO ratios (id) VALUES (1) RETURNING *
--> 1 | 0.12345678901234566 | {0.12345678}
--> INSERT 0 1
CREATE TABLE audit (id int PRIMARY KEY, source regclass DEFAULT 'ratios' CHECK (source IN ('ratios', 'delays')))
--> CREATE TABLE
CREATE VIEW ratio_audit AS SELECT id FROM audit WHERE source IN ('ratios', 'delays')
--> CREATE VIEW
ALTER TABLE ratios RENAME TO rates
--> ALTER TABLE
INSERT INTO audit (id) VALUES (1) RETURNING source
--> rates
--> INSERT 0 1
SELECT * FROM ratio_audit
--> 1
SELECT column_default FROM information_schema.columns WHERE table_name = 'audit' AND column_name = 'source'
--> 'rates'::regclass
