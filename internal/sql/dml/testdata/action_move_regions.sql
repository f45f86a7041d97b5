-- A child that a cascade moves to another partition has the region of its parent.
CREATE TABLE parent (id int PRIMARY KEY, region text NOT NULL) WITH (locality = 'regional_by_row', region_column = 'region')
--> CREATE TABLE
CREATE TABLE child (id int, p int DEFAULT 13 REFERENCES parent ON UPDATE CASCADE ON DELETE SET DEFAULT, region text)
  PARTITION BY RANGE (p) WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'p')
--> CREATE TABLE
CREATE TABLE low PARTITION OF child FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF child FOR VALUES FROM (10) TO (20)
--> CREATE TABLE
INSERT INTO parent VALUES (1, 'us-west'), (2, 'us-west'), (3, 'us-east'), (13, 'eu-west');
  INSERT INTO child (id, p) SELECT n, n % 3 + 1 FROM generate_series(1, 3000) n
--> INSERT 0 4
UPDATE parent SET id = 10 WHERE id = 1
--> UPDATE 1
UPDATE parent SET id = 12, region = 'eu-west' WHERE id = 2
--> UPDATE 1
DELETE FROM parent WHERE id = 3
--> DELETE 1
SELECT tableoid::regclass::text, p, region, count(*) FROM child GROUP BY 1, 2, 3 ORDER BY 2
--> high | 10 | us-west | 1000
--> high | 12 | eu-west | 1000
--> high | 13 | eu-west | 1000
